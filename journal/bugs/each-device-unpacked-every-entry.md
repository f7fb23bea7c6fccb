# Each device unpacked every entry, uncharged and all in one turn

**Symptom.** With 1,000 trucks, 100 compressed messages that none wanted ended the broker. One compressed batch for 600 silent trucks took 2,760 MiB.

**Found by** an independent test of odd inputs.

**Cause.** Each subscriber unpacked an entry before any filter was tried, and was charged for its stored size.

**Fix.** An entry is admitted and charged by its unpacked size, and a lane takes 16 MiB of those at a time. One that is no batch is unpacked only for a device that wants it. The work of matching one `SUBSCRIBE` against retained names is bounded too.

**Test.** The case `devices/batch-for-a-silent-fleet`, `one_subscribe_compares_only_so_many_retained_names`.
