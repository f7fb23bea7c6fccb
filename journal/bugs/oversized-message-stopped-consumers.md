# A message above the announced size stopped its consumers

**How it showed.** With `message_bytes_max` at 1 MiB, a message of 2 MiB got a receipt. With the default, so did one that just filled its frame. Java's consumers
then lost their connections at that message, again and again. The same happened to a backlog when an operator lowered the limit.

**Cause.** The limit was only announced. The official clients hold a broker to it in both directions. They drop the connection at a frame that is 10 KiB
larger, and Java's discards and acks a payload that is larger at all.

**Fix.** A send is refused if its payload is over the limit that its connection was told, or its whole body 8 KiB over it. And such a client is never sent a
message above what it was told. Its connection is closed instead, and for two minutes that lane announces a limit that lets the message through.

That missed the clients that are built on C++. They keep one limit for the whole process, which each new connection overwrites. So a Python consumer still discarded and acked a large
compressed message, once its process had connected to any other lane. Such an ack says why it was made. It is now not applied, and the connection is closed instead.

If they acked cumulatively, the messages behind the large one could be on their way already. Once the application had acked one of those, the client discarded the large one however often it
came. A broker cannot know what another has told that process. So no broker tells these clients less than 64 KiB, and a compressed entry above that size is followed by a ping, and by nothing else until
the pong. The client's complaint comes before its pong. A Shared subscription has no order to keep, and does not wait.

**Rejected.** To record the highest limit in etcd, and refuse a lower one, would need a way to force it. It would not help with messages that are stored already.

**A batch that is acked in part.** Its delivery lists its messages, in up to 11 bytes for each 64, and that could make the frame too large. The longest such list now counts against the 8 KiB when a batch is published.
That refuses only a batch that nearly fills the limit and has some 45,000 messages or more, or very large metadata. One that was stored before stays as it was. To raise the announced limit for it instead would let
producers cut chunks that no broker takes.

**Cost.** Connections that begin in those two minutes may also publish up to the higher limit, since their producers cut chunks to it. An ordered consumer of Python or C++ gets only one
compressed entry of over 64 KiB in each round trip. Those clients may publish 64 KiB although the limit is lower.

**Test.** `a_message_over_the_announced_size_is_refused`, `a_consumer_gets_a_stored_message_that_is_over_a_lowered_limit_on_its_next_connection`,
`a_message_that_the_client_for_cpp_finds_too_large_is_not_acked`, `nothing_follows_a_message_that_the_client_for_cpp_may_find_too_large_until_it_has_read_that`,
`sizes/lowered-size-and-python`, `sizes/lowered-size-and-cumulative-acks`.
