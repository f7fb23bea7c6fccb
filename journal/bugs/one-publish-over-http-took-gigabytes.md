# One publish over HTTP took gigabytes

**Found by** a model tester, on the real program. It is mended.

**How it showed.** A publish with a `producerName` of 1.9 MB to 1,024 partitions took a broker with 512 MiB to 2 GiB. Twelve bodies of small nested objects took it to 1.8 GiB, and other tenants' requests were refused meanwhile.

**Cause.** The name and the schema were copied for each partition before they were checked, and the copies lived until the last receipt. A body's tree can take a hundred times its text, and was kept too.

**Fix.** The name and the schema are checked once, before any route is made, and a producer is dropped when it has ended. Every body's values are counted before its tree is built, and a publish keeps only what it reads.

**What it costs.** A body may have 100,000 values, so a publish may have about 75,000 properties.

**Tests.** `a_long_name_is_refused_before_any_route_is_made` and `a_body_of_too_many_values_is_refused_whatever_its_strings_hold`.
