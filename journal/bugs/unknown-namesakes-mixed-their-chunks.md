# Two namesakes on an unknown client made one message of two

**Symptom.** Two producers took turns under one name, and each began a chunked message of the same number and size. The first came back and sent its other chunks.
They were acknowledged, and consumers got the second's first chunk with them.

**Cause.** The publish time tells two such messages apart. Old clients date each chunk anew, so it was compared only for the clients that are known not to.

**Fix.** A message that takes the place of an unfinished one with its uuid and size is *contested*, and that is saved. A chunk continues it only if it has the
publish time of the chunk before it, or comes from the same attachment. Any other is refused.

**Rejected.** To ask that of every message would fail an old client's message at each reconnection.

**Cost.** Such a message still fails if it is contested, and its producer reconnects in the middle of it. The record `Uploads` has one more field.

**Tests.** `namesakes_on_an_unknown_client_do_not_mix_their_chunks` and `an_old_client_that_dates_each_chunk_anew_may_reconnect_or_follow_a_dead_namesake`.
