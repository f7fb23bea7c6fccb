# The admin API misread the names that Java wrote

**How it showed.** Creating the subscription `billing:v2` made `billing%3Av2`, whose consumer then got none of its messages. Deleting the topic `a b`
destroyed `a+b`.

**Cause.** A path was decoded once, by the rules for paths. Java's libraries write a space as `+`, and escape a subscription twice where it follows a
topic.

**Fix.** `admin-api/src/path.rs` decodes each name as its library wrote it. Go's admin library differs from Java's, and is known by its `User-Agent`.
Our own commands escape a subscription twice.

**Cost.** A request that is written by hand must now escape a `+` in a topic's name as `%2B`, and in a subscription's as `%252B`, as for Pulsar.

**Test.** `a_name_is_read_as_each_library_writes_it`, `a_name_that_java_has_escaped_is_its_own`.
