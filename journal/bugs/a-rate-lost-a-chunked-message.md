# A dispatch rate lost a chunked message

**Found by** an independent test of the core.

**Symptom.** At 100 KB/s, a message of 14 MB left a Java consumer's backlog unseen.

**Cause.** The rate spaced its chunks out. The client drops its part after a minute, and acks each stray chunk.

**Fix.** A message that has begun overdraws the rate, as a batch does, from the log and from a table. The next one waits for the debt.

**Test.** `a_rate_holds_back_whole_messages_and_never_parts_their_chunks`.
