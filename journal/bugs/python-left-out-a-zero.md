# Python left out a sequence ID of 0, and a later message was dropped

**How it showed.** Under Pulsar's deduplication, each run of a Python application sent a growing list from its beginning, with each message's index as its sequence ID. Every run stored the first message again. Each also
used up the ID of one message that was yet to come, and that message was then acknowledged and dropped.

**Cause.** The client's `send` and `send_async` take an ID of 0 for none, so the message gets the next number of the client's own count. That is one above the last ID that the producer was told. The rule then takes the
application's own message with that ID for a repeat.

**Fix.** If a producer of this family has used nothing but that one number, and then sends a 1 that an earlier run has used, its application has begun at 0. The number is given back (`note_repeat` in
`deduplication/quirks/own_count.rs`). A message may use it again, and the next run is told the last ID without it.

The first form of this took any used 1 for such a sign. So an application that numbers from 1, and whose list had grown by exactly one message, had that message stored again each time that it went through the list, or after its client
had resent the 1. Now only a producer's first repeat counts. After it the count forgets where the earlier runs ended, which its gaps then say as well, so that the next owner knows it too.

An application that resumed after its last ID, sent exactly one message and then went back to 1 still had that message stored twice, without any fault. So the count keeps a hash of the properties, key and payload
of a run's first message (`PossibleZero`). If the number that was given back returns with that content, the send is dropped: under either history the topic has that very content under that number.
The hash is saved with the gaps, and passes to the name's next run. It is of one message, however that was batched or compressed. To delete `note_repeat` instead would bring the loss back.

**Cost.** A repeat that is dropped by its
number now leads to a commit of the shard's state, as a stored message does.

**A window of 80 ms.** The 1 was answered before what it had shown was saved, and a dropped send leaves no entry from which a successor could learn it. If the broker died then, a run from 0 lost its message after all. And a run
from 1 that had added exactly one message had it stored twice, when it came to the 1 again. Now a send that changes the count in this way is answered only once the change is saved, and the producer's later answers wait behind it
(`save_revision` in `operations/publish/mod.rs`). That costs one commit's time, once in a run. At first it could also [leave a paused producer waiting for good](a-paused-producer-answered-too-early.md).

To wait is not enough, since later sends are stored meanwhile. A successor may find the one new message, be resent the 1, and give the number back. But resends keep their order, so if that message is resent behind the 1, it stood
for no 0, and its number is taken again (`note_resend`). Only a second failure between those two resends still leaves the number open, so that a later repeat is stored.

**What remains.** No broker can mend it wholly, since nothing in a frame says who chose its ID.

- The message with the ID 0 is stored again by every run. It is the very frame of an application that resumes, or that leaves the numbering to its client.
- The loss remains wherever no used 1 follows at once. An application that sends 0, repeats it, and sends 1 makes the frames 0, 1 and 1. So does one that sends 0 and 1, and repeats the 1. The first is owed the last
  frame, and the second turned the rule on in order to have it dropped. Their contents do not tell them apart, since messages may be equal. The same goes for a run whose predecessor had stored only its 0.
- A repeat of that one message is still stored if it has other content, is encrypted, or is in chunks.
- The number also stays used if the 1 is in the same batch, or if the name's last run was not judged by the rule or sent out of order.

Number messages from 1.

**Tests.** `python_loses_nothing_when_each_run_repeats_its_messages_from_zero`, the three that follow it, and the case `producers/python-repeats-from-zero`.
`python_s_only_new_message_is_stored_once_wherever_the_broker_dies_in_its_first_pass` and `python_s_repeat_from_zero_loses_nothing_if_its_broker_dies_as_it_drops_the_one` let the broker die at every confirmation.
`python_s_only_new_message_is_stored_once_if_its_first_repeat_is_the_one` and the three after it test the hash. `known_issue_python_s_repeat_of_the_sequence_id_zero_costs_no_other_message` is expected to fail.
