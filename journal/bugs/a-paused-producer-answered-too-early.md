# A paused producer stayed paused, because its pong came during a commit

**Symptom.** A scripted producer of Python's repeated a sequence ID under Pulsar's deduplication, and was paused at its next send for having too many unread receipts. It answered the ping at once. It was never told to resend,
and all its later sends were ignored.

**Cause.** A paused producer goes on at its pong, but not while some answer to it waits for a commit. If that answer is a stored entry's receipt, another ping follows it. None follows the answer to a repeat, and
[the first of those had just been made to wait](python-left-out-a-zero.md). So nothing looked at the producer again.

**Fix.** When the last thing that has waited for a producer is done, the broker looks again whether it may go on.

**Cost.** No format changes. Under a time to live it takes one more lookup for each producer and commit. No attempt failed.

**Test.** `python_goes_on_after_a_pause_although_its_pong_comes_while_its_first_repeat_is_being_saved` lets the pong come at every confirmation.
