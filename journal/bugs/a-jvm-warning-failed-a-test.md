# A warning of the JVM failed a test by chance

**How it showed.** `readers_and_seeking` failed once, on a machine that ran other Java programs in process namespaces of their own. The first line that its Java client printed was
`Cannot use file /tmp/hsperfdata_root/7553 because it is locked by another process`.

**Cause.** A JVM names its file of performance counters by its process ID, and two namespaces can give out the same one. The second JVM warns on its standard output, where the tests expect an answer. The product had no part in it.

**Fix.** The tests' JVMs keep no such file, as those of the black-box cases already did not. It costs nothing.

**Test.** None forces the clash. Every Java scenario runs with the new option.
