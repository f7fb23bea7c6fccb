# An HTTP repeat missed its first attempt after a growth

**Symptom.** Of 20 numbered messages that were repeated after a partition was added, 14 were stored twice. If the first attempt had failed in part, 3 of 20 were never stored, under status 200.

**Found by** an independent test of devices.

**Cause.** Keys were hashed by the present number of partitions, and each partition keeps its own highest number.

**Fix.** The catalogue notes each growth. Under deduplication, numbered messages have a producer name for each number of partitions, such as `gate#partitions=3`. A request first asks the earlier names what they have stored, and sends those messages the same way again. That costs an attach for each growth: with only the last eight, 10 of 20 were stored twice after twelve. Such an attach can send nothing, and passes limits: an independent test showed that a full earlier partition refused the request. Asking all partitions under one name cannot work: a higher number there does not show which messages it has.

Builds before 0.1.0 noted no growth, so nothing can say where a first attempt from before one went. Such a topic is exactly like one that has always had its partitions, so no later build can even refuse the repeat. Finishing such repeats is therefore [a step of that upgrade](../../docs/operate/upgrade-from-previews.md).

**Test.** The cases `rest/repeated-after-growth`, `rest/repeated-after-many-growths` and `rest/earlier-partition-is-full`.
