# One look at a message took gigabytes

**Found by** an independent test of odd input. A stock producer sent 16 MB of small JSON objects, which LZ4 stored in 64 KB. Showing it in the console took a broker from 58 to 2,738 MiB.

**Cause.** Avro and Protobuf stopped at 100,000 values, but JSON's whole tree was built. Protobuf did not count an empty packed field, nor the search for a field among thousands, so one call took 52 s.

**Fix.** JSON's values are counted against the same limit before it is parsed, and a larger one is shown as text. Protobuf counts both.

**Tests.** `a_payload_that_does_not_fit_is_refused_however_it_is_made`, and the case `security/decoded-memory`.
