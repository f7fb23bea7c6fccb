# The simulator expected a Java reader to go back after a seek that never arrived

**Mended**, in the simulated client.

**How it showed.** At `e23c4ba`, seed 42349700098861 with `--faults restore-metadata` fails "progress after healing": after a restore, reader 6 of c0 is attached and "has read None" of a topic that ends at entry 2 of generation 1.
It fails at `bd8cce9` too. It passes at `0911244`, but there the run takes another course, and the topic has later messages.

**Cause.** It is very likely a false alarm of the simulated client, and not a fault of the broker. The trace shows this:

- At 0.036 s the reader, which is Java's, receives all of the topic: entries 0 to 2, one message in three chunks.
- At 0.236 s its broker loses power. At 0.351 s the reader acks entry 2, and then seeks to it, on the dead connection. No broker ever hears the seek, and it is never answered.
- At 12.04 s, after the restore, and again at 16.00 s, the reader subscribes with entry 2 as its start. It is attached, grants permits, and is sent nothing.

The code shows why the check fails. `seek` in `crates/checks/sim/src/client/consumer.rs` forgets what the reader has reached as soon as it sends a seek. It waits for success only if the reader has been given a name by its broker, as Go's is.
So it demands entry 2 again, although its seek did not succeed.

The rest is inferred from the code, and no experiment has confirmed it. The broker knows the reader again by its high request IDs. Its start has changed with no seek, so `Arrival::reason` takes that for a message that the application has had,
and `pass_taken` passes over it. That is right, since the application has had it, and nothing follows. The restore seems to play no part.

We take it for no regression of the product: `c2a6fd2` has that rule too. `fcd8eb36` gave the simulated Java client high request IDs, which exposed it: `0911244` fails once that commit alone is added.
The seek changes of `85855aa5` and `cae235c5` need a seek that arrives. [The same false alarm](go-reader-repeated-its-last-message.md) was once corrected for Go's reader alone.
That the real Java client fails a seek whose connection is lost, and then goes on behind its last message, was not checked here.

Seed 77072500094296 has the same shape without a restore, and the same commit exposes it. Its reader has taken the topic's last message and seeks to it. That seek does reach the broker, but the connection closes before any answer.

**Fix.** Every simulated reader now uses `unconfirmed_seek`: it does not demand the one message that it has sought to, and has had already, until it hears that the seek has succeeded.
It still demands every later message, and that one too after a success. Both seeds then passed. The real client was checked meanwhile: with Java 4.2.4 such a seek raises an error,
and the message does not come again, on Ledgerline and on Pulsar alike.

**Test.** `sim/tests/seeks.rs` shows that the kinder client still catches a broker which passes over a sought message.
