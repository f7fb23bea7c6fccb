# A rebuild gave a Kafka group a deleted topic's offset

**Found by** an independent test, with librdkafka.

**How it showed.** A group committed offset 7, and its topic was deleted and created again with twelve records. After a rebuild of etcd the group was told 7, and never got the first seven.

**Cause.** An offset names its topic by an ordinal. A salvage can change that, so a mismatch was forgiven for any offset of an earlier [era](../kafka-offsets.md). But a rebuild and a restore begin an era too, and change no ordinal.

**Fix.** A salvage also makes its topic count anew. So a mismatch is forgiven only if the topic's count began in a later era than the offset's, where that offset lies before all its records.

**Test.** The case `kafka/a-deleted-topics-offset-stays-void-after-a-rebuild`.
