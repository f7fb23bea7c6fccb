# Exporting by the command line

**`ledgerline consume` is the way out for analysts: a reader on each partition, and lines of JSON that the client decodes.** [The manual](../docs/develop/analysis.md) has the task.

In a trial it refused every partitioned topic and feed, printed Avro as bytes, and could neither start at a time nor end.

| Question | Choice | Why not the other |
|---|---|---|
| Who decodes? | The command, with the console's decoder | The broker's route `decoded` takes a request for each entry, and a right to administer. |
| When to ask for partitions? | Only after an attach is refused | Asking first costs each plain topic a connection, and needs a second set of retries and messages. |
| How to start at a time? | A reader's rollback with a margin, and then a filter | A seek makes the reader attach again, and a fault between the two would lose its place. |
| How to end at a time? | Read to the present end, and filter | Stopping at the first later message would let one device with a fast clock cut the export short in silence. The price is that a short range long ago reads all that came since. |
| How to know the end? | Ask for the last ID, and again with an ack every half second | The last entries may never be sent, as when retention takes them meanwhile. |

An Avro schema is parsed once, where the console parses it for each message. That was not timed by itself.

On a very busy machine, a debug build exported 200,000 Avro messages from a feed of 1,024 partitions in 0.8 and 1.1 s, with 0.4 and 0.5 s of CPU. With a broker killed during the export, each message came once. The manual's line for DuckDB has not been run.
