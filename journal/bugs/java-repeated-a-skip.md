# Java repeated a skip, and twice as many messages were dropped

**How it showed.** One call of Java's admin library to skip 10 messages skipped 20, in 5 of 8 tries in which the broker that forwarded it was killed.

**Cause.** The library silently repeats a request whose connection breaks. The repeat has the same bytes as a second skip that is meant, and was
thought to be beyond the server's help.

**Fix.** The server cannot tell the two apart, but it can tell when there is doubt. A skip is noted in etcd before it is made, and the note is removed
once the answer has left (`admin-api/src/skip.rs`). It stays if the broker dies or pauses, or the caller hangs up. A skip that meets such a note is
refused with 409 and removes it, so the application gets an error that tells it to look at the backlog.

One form remained at first. The answer is written to a connection that seems sound, and is lost on the way. The server then sees exactly what it
sees when the answer arrives and the caller skips again: a connection that closes, and the same request on a new one. We took that for a proof that
nothing could be done, but it only shows that the second caller cannot be *served*. So it is now refused. A skip by Java's library leaves a second note, under its count,
which stays for ten to twenty minutes. Other callers do not repeat a request by themselves, and need no such note.

A note outlives its subscription, so a caller that kept hanging up could fill etcd with them. A namespace may now have 1,024, and a further skip by a count is
refused until the brokers have cleared them away, which takes up to twenty minutes. To charge them to its quota would keep a full namespace from skipping.

**Cost.** A skip by a count takes a read and two writes to etcd, and skips of one subscription follow each other by at least 50 ms. After a broker's failure one
skip that was meant may be refused. The format `metadata` has the new key `skip/`.

A Java program that means to skip the same number again gets a 409 that names the other ways.

**Test.** `a_skip_whose_answer_the_network_loses_is_made_once`, `a_skip_that_follows_one_without_an_answer_is_refused_once`, `a_namespace_has_only_so_many_notes_and_all_are_found`.
