# A held message lost its place or its time

**Found** by independent tests of billing and of a record of requests, with Java's stock client.

**How it showed.** After an abort:

- A key's messages were billed as 2, 3, 1 by the successor of a worker that had left with 1 held.
- A delayed message that a Failover worker had held came to a Shared one a day early.
- 18 of 20 plain messages among 2,000 delayed ones did not come until those were due.

**Cause.** A held entry was passed before its time or its key was looked at, and was then in none of the dispatcher's places. So nothing queued behind it, and the saved stretches of delayed entries took it in.

**Fix.** A held entry is placed like any other, and is only kept from being sent. In Key_Shared it stays parked under its key. In Shared it is *set aside*, which all that asks where entries are can see.
The stretches that earlier builds saved are ignored, so their delayed entries are read once more (`an_earlier_builds_list_of_delayed_entries_hides_nothing`).

**What is a term of promise 9.** A consumer that stays attached has later messages in its own queue, as after any nack. To keep their order it must ask for all that is unacked again. So must a standby that becomes active once more.
No broker can refuse them. A worker that has set a failing message aside sends the same acks, and would get nothing done while that one failed.
To refuse each only once keeps no order either: the transaction that it spoils may have had the aborted message's new copy too, unknown to the broker.

**Tests.** In `pulsar/src/tests/held_acks.rs`: `a_queued_message_can_be_committed_before_an_aborted_one_which_comes_again` for that term, `only_its_own_key_waits_behind_a_held_message`, `an_abort_delivers_no_delayed_message_early` and `a_held_message_is_not_taken_for_one_of_its_delayed_neighbours`.
