# A few bytes of Kafka's batches bought seconds of a lane's time

**Found by** a model tester, on the real program. It is mended.

**How it showed.** A token that might not produce ended a broker by its watchdog, once with 14,000 small frames of Zstandard, and once with 128 KB of gzip that held millions of headers. Honest producers met the same limits from the other side. Java's batches failed for good with `MESSAGE_TOO_LARGE` when one request had many, and Zstandard's levels from 20 on were refused.

**Cause.** Batches were converted before the right was checked. The decoders' streams did their work before a byte was read from them, so the limit on bytes did not bound it. Each header was compared with up to 256 others. And the batch that met its request's budget was blamed for it.

**Fix.** The right is checked first. The frames of gzip, LZ4 and Zstandard are read in `codecs.rs`, which counts bytes and blocks against one allowance, and so need not care what window a frame names. That also ends two costs that nobody had tried: a million empty blocks of gzip, and megabytes cleared for each tiny frame of LZ4. Headers are sorted, and not compared at all beyond 256. A batch that finds its request's allowance used up gets a code at which clients send it again.

**What it costs.** A request can still take about half a second, which is charged to its subject's time. A producer that allows no retries still fails beyond 32 MiB in one request. LZ4's own checksums are not checked, since the batch's covers the same bytes.

**Tests.** `no_batch_is_opened_for_a_client_that_may_not_produce`, `a_batch_that_finds_its_requests_time_used_up_is_sent_again`, `the_last_of_a_repeated_header_counts_and_too_many_are_not_compared`, and those of `codecs.rs`.
