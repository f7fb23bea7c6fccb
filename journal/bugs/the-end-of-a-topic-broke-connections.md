# The end of a terminated topic broke its consumers' connections

**How it showed.** A Python consumer acked the last message of a terminated topic. From then on its client dropped its connection ten times a second, with every other producer and consumer on it.
A reader of such a topic waited 30 s in `has_message_available` and then failed. It was the same at `e6206ed`.

**Cause.** The broker sent `ReachedEndOfTopic`, as Pulsar's does. The clients for C++ and Go have no code for that command, and close a connection on which an unknown one arrives.
The consumer then subscribed again, and was told again.

**Fix.** Those clients, and Python's and Node.js's with them, are not told (`trips_over_the_end`). They have no way to pass the news to an application, so nothing is lost.

**Cost.** None.

**What is left.** Java's releases before 2.8 that show a token [greet just as C++'s do](old-python-counted-again.md), so they are not told either.

**Tests.** `only_a_client_that_knows_the_command_is_told_that_its_topic_has_ended`, and the case `admin/python-outlives-a-terminated-topic`.
`known_issue_an_old_java_s_that_shows_a_token_is_told_that_its_topic_has_ended` is expected to fail.
