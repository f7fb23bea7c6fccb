# A wrong clock shut a broker out of its bucket

**Found by** an independent test of outside services. With clocks 16 minutes apart, 0 of 9 archived messages were read.

**Cause.** S3 refuses a signature with such a date, and the library can sign by no other clock than the machine's.

**Fix.** After a refusal whose `Date` is far from ours, requests are signed again by the store's clock, with Amazon's own crate. **Cost:** 17 more crates to build.

**Test.** The case `backup/clocks-are-an-hour-apart`, and `for_the_same_time_the_signature_is_the_librarys`.
