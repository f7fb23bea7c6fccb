# A late doubling of Go's queue was taken for a message

**How it showed.** A consumer of release 0.21 that [is paced](go-discards-after-a-seek.md) got 99 of 100 messages. Its queue scales by itself, a producer held most of its client's memory
during its first ten messages, and its topic was unloaded after the next. That happened in one run of seven, and in four of four with a logger that takes 1 ms for each line.

**Cause.** Such a queue starts at one, and doubles when a message is handed over, but not while three quarters of the client's memory are in use. That doubling grants one permit, as a message does. The broker watched for it only
during the first two entries. A later one was counted for the next entry if that had been sent in between, so the client held two, and discarded one when it reconnected.

**Fix.** A queue of one is watched for as long as it stays one (`quirks/empty_queue.rs`). The client grants the doubling right after the message that brings it about, so beyond the first two entries the broker waits only 10 ms.

**Cost.** A consumer that has sought to an ID, and has a fixed queue of one or none at all, gets at most 100 entries a second unless its acks come sooner.
Release 0.21 got about 85, where it had got over 300. No reader and no other consumer is affected.

**Rejected.** To wait for the ack of each entry would be exact. But the client groups acks for 100 ms, and an application that acks late would stall.

**What is left.** Only time tells the doubling from a message. It is still missed if the two grants are over 10 ms apart, or if it comes in a batch whose last message the application leaves for that long.
On a machine with three times as much work as cores, and with that slow logger, one run of 23 still lost a message. So that program is not among the cases.

**Tests.** `a_queue_of_one_that_doubles_late_is_kept_empty` fails without the fix. `known_issue_a_queue_of_one_that_doubles_late_is_kept_empty_if_its_client_stalls_between_two_grants`
and `known_issue_a_queue_of_gos_is_kept_empty_if_its_application_stalls_as_it_first_doubles` show what is left.
