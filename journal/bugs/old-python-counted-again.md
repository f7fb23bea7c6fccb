# Older releases of Python's client counted again unnoticed

**How it showed.** Under Pulsar's deduplication, three producers of Python's release 3.1.0 reconnected before they had taken a receipt, and lost 59 of 300 acknowledged messages. With no fault at all, one that started
its partitions lazily lost the second message of each.

**Cause.** [The recount of the C++ client](clients-own-numbers-were-dropped.md) was spared only for a client that gives its name, and that one does so only since 3.2. And before 3.4.1, a lazy producer numbers its first
messages from zero while its attach is on its way, and then counts on from the answer, just as at a reconnection.

**Fix.** A client that announces a bare number of the form 3.x is taken to count as C++'s does, since Java's has given its name since 3.0. Where a release before 3.4.1 attaches to a partition under a name that has
no sequence ID yet, its first attach counts as a reconnection.

**Cost.** An application with such a release that repeats one of its very first IDs, before its client has answered a ping and sent again, has it stored twice.

**What is left.** If the name has published before, the lazy producer's first messages have IDs that are used, and are dropped. An application that restarts and repeats its messages sends the same frames, and that is what the
rule is for. An attach does not say that it is lazy, so to spare them would double the messages of every such application. Likewise a release before 3.0 sends the same greeting as Java's of that time, whose repeats must be dropped,
so its recount is not spared.

**Tests.** `a_release_of_python_s_that_gives_only_its_number_may_count_again_too`, and the two after it, of which the second is expected to fail.
