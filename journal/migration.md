# A migration asks the source what it would deliver

**Verdict, which stands:** `ledgerline migrate` is a client of both clusters. It copies entries with a stamp, lists what each subscription is owed, and acks everything else on the target. It needs no change to either server and keeps no state of its own. [The manual](../docs/operate/migrate.md) has the steps.

## The problem

In a company's trial, Pulsar's replicator filled a cluster, but the subscription that had billed 400 of 500 messages did not exist on it. From the earliest message it billed 200 twice, and from the latest it missed 100. There was no way back.

## The options

| Option | Why not |
|---|---|
| Act on the markers of Pulsar's replicated subscriptions | They carry only a subscription's floor, so every gap repeats. The way back would need a replicator of our own. Replication stops at a chunked message. |
| Read the acks from `internalStats` | Pulsar shows its gaps there but not the acks inside batches, and Ledgerline shows neither. |
| Keep a table of IDs in a local file | It would be a third store that can disagree with the other two after a kill. |
| **Attach to each stopped subscription, and list what comes** | Chosen. A prototype missed and repeated nothing, where 2,661 messages came again without the acks. |

## The decisions

**A copy carries its own state.** Field 2030 of its metadata has the original's ID and a running count. The prototype used a property, but a dead-letter policy copies properties into a new message, which would then pass for a copy. A match also needs an equal digest of the content, since two clusters use the same IDs.

**Every copy is read back.** The first design was to resume from the target's last entry. But Pulsar can refuse one send and store the next, and the last entry then hides a hole. So the running counts are checked, and a subscription on the target marks how far. The first copy of each run is sent alone, because a hole shows only between two copies.

**The end of the target is read only after claiming it.** Pulsar lets an exclusive producer go when its connection ends, while its sends may still be on their way to the bookies. So the command attaches, waits for `pendingAddEntriesCount` to be zero, and only then reads the end.

**A listing ends by count.** Whatever it lacks gets acked, so silence must not end it. It ends when it has as many entries as the server's exact backlog, less those that have expired since they came.

**Acks are only added.** A reset would make the target exact in one step, but a repeated `finish` could then replay what applications have consumed. If the target has acked too much, the command refuses.

**Anchors spare reading the target.** To ack all before the first owed message, the command needs an ID near it on the target. Each stamp names an earlier copy's ID, and the walk back costs one read for each window of the backlog. A binary search over IDs was rejected, because the servers treat IDs that were never given out differently.

**The source is only read.** The first design had a durable subscription there. It would count against a backlog quota and could hold up producers, and all that it would save is messages that every subscription has acked and retention does not want.

**Blocking calls, and a connection for each reader.** `pulsar-client` reconnects by itself and has one set of credentials for the process, and a migration must do neither. Permits count messages, not bytes, so only an unread socket bounds a reader's memory. With blocking calls, the steps are plain procedures over a trait, and the tests kill them at every call.

## Wrong guesses

- **That a backlog counts what is delivered.** Ledgerline owes only the last chunk of a message, and sends the others along. The first listing counted them all and ended early. The comparison with the target refused to go on, in the first run against real servers.
- **That unloading makes Pulsar's acks durable.** It does for whole entries. But 4.2.4 writes the acks inside batches to ZooKeeper at an unload, and reads them back only from a cursor's ledger. A stock consumer shows that with no migration at all. So those acks are made again after the unload, and the command says how many batches depend on Pulsar's memory.
- **That Pulsar saves 10,000 gaps.** `managedLedgerMaxUnackedRangesToPersist` counts acked entries in 4.2.4. With a stock consumer alone, 2,400 gaps among 24,000 entries became a backlog of 9,600 at an unload. The first way back through kills met that, and the check after the unload refused to finish. That case now raises the setting, as the refusal advises.
- **That an empty source needs no check.** On the way back, with everything trimmed on the source, a message that a forgotten producer had left on the target was acked unread. Seed 7355 found it. Seed 209 found the hole before the first copy.

- **That only what the source has matters.** An independent test deleted a drained topic after a copy, lifted a topic's time to live, and revoked a permission. `finish` succeeded each time, and the target kept the backlog, the limit and the right. It now refuses while only the target has a topic or a subscription, and makes policies and permissions equal. The same test found that a group of Kafka's stopped the finish although the plan had passed.
- **That an ack's receipt is enough before an unload.** Pulsar drops acks that wait for their cursor's new ledger, and did so six times in a row. The command now waits for that ledger.

## Figures

Each is one run, on 32 cores with a load average between 110 and 200, and with a debug build of the command. [The manual](../docs/operate/migrate.md#how-long-it-takes) has the table.

| Change | Before | After |
|---|--:|--:|
| The way back for 10,000 topics, with a reset to the end in place of an ack and an unload for each that is caught up, and 128 workers in place of 64 | A pause of 108 s | 76 s |
| Its copy, when Ledgerline lists the topics that have policies, and is not asked thirteen questions about each | 356 s | 111 s |

The two runs also differ in the broker's build, and only the second had messages to copy back. On the way in, the pause was 27 s before these changes, with a release build of the broker, and 66 s after them, with a debug build and a higher load. A run of the final command against a broker that lacks the new list was stopped after five minutes of its pause. So the aim of 30 s was met once on the way in, has not been shown for the final code, and is missed on the way back.

## Tests

`crates/core/migration/tests/crashes` moves a topic three times between models of both servers, with kills, crashes, retention, expiry, refused sends and slow deliveries. It also kills each step at every call. Fourteen planted bugs are caught. The family `migration` of the cases does the same with real processes and stock clients.
