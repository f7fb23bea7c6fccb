# A migration took another topic's IDs for its source's

**Found by** a model tester, in the first independent attempt on `ledgerline migrate`.

**How it showed.** A namespace was moved from A to B, deleted on A, moved back, and moved to B again. `finish` acked a topic's whole backlog on B and then refused. Its own advice, `--keep-target-acks`, lost all ten messages and said that both sides were owed the same. And a topic that was deleted and made again between two copies arrived with its deleted messages.

**Cause.** A stamp named its original by an ID alone. That was compared with the IDs of whatever topic now had the name. An original that was missing was put down to retention.

**Fix.** A stamp names its source: the leg, and the topic's life as its server tells it. Pulsar gives its time of creation, and Ledgerline's statistics now give its ordinal. Acks go by the stamps of the present leg only. The target's last message is sought by the source's note first, and by an earlier stamp only if that names the same life. Otherwise the command refuses. The search for stragglers takes the later of the two notes. `finish` says how many entries `--keep-target-acks` gives up.

**What is left.** Pulsar before 4.1 does not tell a topic's life, so a topic that is made again there still brings its deleted messages along for readers. Subscriptions are right all the same.

**Cost.** A stamp has up to 11 bytes more. A backlog from an earlier leg is listed on the target, and not acked in one step.

**Tests.** `a_namespace_that_was_deleted_and_filled_again_moves_on_whole`, with the planted bug `migration-trusts-earlier-legs`, and `a_topic_that_is_made_again_after_a_copy_is_refused`.
