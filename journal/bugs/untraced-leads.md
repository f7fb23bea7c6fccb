# Leads that nobody has traced

Independent tests and checks saw each of these once or twice, or found it by reading. None has a control or a test.

**Seen**

- On a machine with a load of over 200, `a_subscription_that_is_made_anew_during_a_growth_gets_the_new_partitions` once found a backlog of 0 in place of 1. If the count was right, a subscription that was deleted and made anew during a growth missed the new partition's first message. 61 further runs, one at a time, did not show it. Release 0.1.0 was not tried.

**By reading**

- On a very busy machine, `a_request_that_has_waited_for_etcd_writes_nothing_once_its_caller_has_hung_up` once found the time to live written. The likely cause is that the connection's thread closes the socket, but only aborts the handler, which notes the hang-up on the catalogue's thread (`run_on` in `broker/src/threads.rs`). If that thread is starved, it can take etcd's answer first. The connection's own thread should set the flag.
