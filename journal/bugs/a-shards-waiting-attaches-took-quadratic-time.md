# A shard's waiting attaches took quadratic time

**Found by** the fuzzer that stretches requests, on its first day. It is mended.

**How it showed.** One Fetch named 75,000 partitions that did not exist, all in one shard. Answering them took the lane 111 s in the debug build. As many of Pulsar's attaches go the same way, and anybody can choose names for a shard. The watchdog ends a broker whose lane stands still for 13 s. It was not run on the real program.

**Cause.** The attaches lay in one list. Each answer of the catalogue, each close and each closed connection went through all of it, and moved the rest up.

**Fix.** They are listed by what they wait for and by their addresses. The same request now takes about a second.

**What it costs.** A waiting attach takes about 150 bytes more.

**Test.** `no_long_string_or_list_in_kafkas_requests_costs_much` runs such requests under a cap on memory, and `many_waiting_attaches_are_answered_without_a_look_at_the_others` counts the looks.
