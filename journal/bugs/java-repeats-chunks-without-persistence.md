# Java's producer repeats a message that it would chunk on a non-persistent topic

**How it showed.** A producer with chunks of 200 bytes sent one message of 900 to a non-persistent topic. Consumers of every type got all of it five times, as they did at `e6206ed`.

**Cause.** The client counts the chunks and sends once for each, but it cuts the payload and marks it as a chunk only if the topic is persistent. So each send is the whole message, under one sequence ID.
It also frees the payload too early, so that one run in about eight ended with the send timing out instead.

**Why no broker can mend it.** Those sends look like an application's [twins](twins-were-taken-for-resends.md), which must all be delivered. Nothing on the wire says that the producer has chunking on.

**Test.** `known_issue_a_message_that_java_would_have_chunked_comes_once` is expected to fail.
