# A successor without memory gave up a chunked message that was finished

**Symptom.** A chunked message was acknowledged and never delivered. Its topic had over 32 unfinished ones and a short retention, and had moved to
a broker on which its namespace was overdrawn.

**Cause.** An overdrawn namespace gives up its oldest unfinished messages, whose last chunks are then refused. A new owner did so as soon as it had
loaded the state ledger, and again at each chunk that it replayed. But the last chunk of one lay further on, and had been acknowledged. Nothing then
recorded that the message began in an earlier ledger, so the retention deleted that.

**Fix.** A new owner charges its unfinished messages, and gives any up, only when all entries have been replayed.

**Cost.** During the replay, a topic may hold up to 1,024 of them without paying.

**Test.** `a_successor_without_memory_gives_up_no_message_that_was_finished`.
