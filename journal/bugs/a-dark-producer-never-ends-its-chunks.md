# A producer that goes dark inside a chunked message never sends again

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Go's link breaks between two chunks, and stays away for longer than `deduplication_seconds`. The client resends the whole message, and the broker refuses its last chunk each time, because an earlier one is missing. Release 0.1.0 stored the message.

**Cause.** `Uploads::tidy` in `topics/src/topic/uploads.rs` gives the upload up, but its chunks' fingerprints stay for a week. So the resent first chunks are taken for duplicates, and never counted again.

**Proposed fix.** A chunk's fingerprint should live exactly as long as its upload. Whatever gives an upload up must forget those fingerprints in the same commit.

**Test.** The case `producers/dark-producer-never-ends-its-chunks`, which is expected to fail.
