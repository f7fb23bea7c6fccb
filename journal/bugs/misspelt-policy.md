# A misspelt policy was accepted

**How it showed.** A namespace was created with `encryption_requred`. The answer was 204, and plain text was stored.

**Cause.** Unknown fields are passed over, because Pulsar's libraries add new ones by themselves.

**Fix.** A field of a body that is set is refused if its name is within two letters of a known one, or within one for short names. Case, hyphens and underscores
do not count. In a new namespace's body the name of a policy's route, such as `messageTTL`, is refused too. A name that resembles none that we know cannot be
told from a newer library's, and is still passed over.

**Cost.** A future field of Pulsar's that is this close to an old one will be refused when it is set, until we list it. That already hit `partitionedIndex`, which
older releases of Go's library send with every message ID, and which is now listed. No other field of Go's 0.15 to 0.21 or of Java's 4.2 is that close.

**Test.** `a_misspelt_policy_is_refused_and_creates_nothing` and `the_names_of_older_libraries_are_not_taken_for_slips`.
