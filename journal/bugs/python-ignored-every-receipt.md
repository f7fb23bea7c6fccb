# Python counted again although its receipts had left in time

**How it showed.** Under Pulsar's deduplication, a Python producer with a send timeout of 1.5 s got each of its first receipts after 2 s. Then its connection broke with 20 sends under way. Its next 20
messages were acknowledged and dropped.

**Cause.** The C++ client takes up the broker's count at every attach until it has taken a receipt or been told more than -1. The broker [spares the IDs of such a recount](clients-own-numbers-were-dropped.md),
unless a receipt seems to have been taken. But the client ignores a receipt whose send has timed out, and says neither that nor its timeout.

**Fix.** The answer to the attach now tells the two cases apart. A returning producer that seems to have taken a receipt is told a last ID far below zero (`last_for_return`). If it has taken one, it never looks at that
answer. If not, it counts on from there, and those IDs count for nothing, so the rule drops none of them. Its resends are recognised by their bytes.

A new producer must not be told that, since its application may ask where to resume. Its count of reconnections does not show that it is new, because that also rises when a first attach is repeated. So these clients are now
given a topic epoch of 0 if they have no exclusive one. They repeat it at each later attach, and only a producer that does so is taken to return.

**Rejected.**

- To believe no receipt would spare the IDs at every such producer's first reconnection. An application that repeats a send which has just timed out there would have it stored twice, and that is what the rule is for.
- To store a used ID if its content differs would still lose a message with the same content.
- A far higher ID would make an application that asks for it skip messages. With a lower one it can only repeat them, and the rule drops those.

**Cost.** No format changes. A producer that has ignored all its receipts reports a negative `last_sequence_id` after its reconnection, and the messages that it numbers by itself have negative IDs. An application that
derives its next ID from that report gets an error from its client, and must create the producer anew.

That wrong answer is open. The application reads the very number from which its client counts on, so no answer is both true and clear of the IDs that are about to be resent.
`known_issue_python_learns_its_last_sequence_id_although_it_ignored_every_receipt` shows it.

**Tests.** `python_loses_nothing_although_it_ignored_receipts_that_left_in_time`, the two that follow it, and the cases `producers/python-counts-again-after-timeouts` and `producers/python-batches-count-again-after-timeouts`.
