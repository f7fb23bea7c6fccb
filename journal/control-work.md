# Control work waits at one gate

**Verdict.** Clients' questions to the catalogue and requests to the admin API wait at one gate, which is a `Budget` with a queue for
each holder. A quota may be passed a little by brokers that race. The default for schemas grows with a namespace's topics.
**This stands**, and replaces the queues of [catalogue isolation](catalogue-isolation.md) and of [the admin API](admin-api.md), and the
exactness and the defaults of [quotas](quotas.md).
`cargo test -p metadata --test etcd brokers_that_race -- --nocapture` repeats the figures for eight brokers.

## One gate

A request for a schema passed a lane's byte budget, its connection's queue, its namespace's place in a rotation, and the catalogue's
gates for transactions and for bytes. The admin API had six more queues, and paced the lanes by the weight of their answers. That was
three rules of fairness beside the budgets' own, with 19 settings. That design is at 7f87cef.

Now work is charged once, before it begins, what work of its kind may need. It waits while its holder has its share. The change
(3da647e) removed 681 lines that ship and added 435. A lane still pays for the questions that wait, by the same rule, and still holds back
large answers from a connection that does not read, which is flow control and not fairness.

Three details matter.

- **A holder is a namespace's work of one kind.** With the namespace alone, watchers that list 50,000 topics would stand in front of
  its attaches, and two brokers whose administrators had filled the gate would wait for each other's forwarded requests.
- **A holder that holds nothing needs no room.** Under the plain rule, four floods leave less than one request needs. The price is
  that the bound is the budget and one piece of work for each holder, with 2,048 pieces in all. With no bytes to share, the same gate gives each namespace one worker.
- **An answer may turn out larger than its charge.** It is then owed, unless its holder is overdrawn already.

What was given up: nothing paces a namespace that asks for stats without pause, beyond its 12 requests at a time. That costs others
only time. And a namespace that leaves a very large answer unread now keeps even its small requests waiting.

The most memory that any server had under each attack, followed by killing a broker. The first column is from
[catalogue isolation](catalogue-isolation.md), and each figure is from one run.

| Attack | Four limiters | One gate |
|---|---|---|
| An enum reached in 65,536 ways | 76 MiB | 52 MiB |
| A long namespace | 60 MiB | 48 MiB |
| 2,000 GetSchema | 71 MiB | 57 MiB |
| Listing 100 topics of 10,000 partitions | 51 MiB | 47 MiB |
| 4,000 topics with 250 KB schemas | 370 MiB | 462 MiB, with the larger quota below |

**What we guessed wrong.** We meant to give the wait at the gate a deadline, after which a question about partitions is answered from
memory. In a burst that would have called a new topic plain where its namespace makes topics partitioned, which is
[a mistake that we had made before](bugs/questions-crowded-out-claims.md). A lane now takes those questions back only when it loses
etcd. For the same reason its budget for questions went from 24 to 128 MiB, which holds one from each of 129,000 producers.

## A quota that may be passed

The count is still exact, and still spread over 32 records. But a writer now guards only the record that it writes, and if any
guard fails, all changes of its group are read and decided again. Brokers raced to make 24,000 topics under a quota of 20,000, with every
tenth name asked for at two of them:

| Design | Brokers | Topics made | Writes to etcd | Lines |
|---|--:|---|---|--:|
| Exact, at 3da647e | 8 | 20,000 | 1,171 to 1,272 | |
| | 40 | 20,000 | 3,963 and 4,316 | |
| **May be passed**, at 0b4cc63 | 8 | 20,046 to 20,143 | 349 to 393 | 92 fewer |
| | 40 | 20,108 and 20,490 | 612 and 694 | |

We expected the simpler design to cost more writes, since one lost race now sends a whole group back. It costs fewer, because the exact
design filled the last eighth of a quota through a single record. A group can also hold 120 changes and not 88. The worst case is one
group for each other broker, which is 512 KiB of records each. The guard at 2 GiB is unchanged.

## Room for schemas

The default of 128 MiB left each of 50,000 topics 2.4 KB for all versions, which an ordinary Avro record passes at its first change.

| Option | Outcome |
|---|---|
| 768 MiB for every namespace | A script that uploads large schemas to a few thousand topics could take etcd to gigabytes before anything stopped it. |
| Store equal schemas once for a namespace | The best for etcd, and not built. It needs a new stored format, and a sweep or a shared count to free a schema. |
| **128 MiB, and 16 KiB for each topic, up to 768 MiB** | Chosen. It is three lines. |

In a trial that was not kept, 50,000 topics each took seven versions of 2 KB. etcd then held 1,336 MiB, which is under the guard, and
had up to 2.8 GB resident. **A hostile token can reach the same**, by making the topics first. So the quota keeps one namespace from
filling the store, and does not keep etcd small. `policyBytes` was doubled too, since four records for each of 50,000 topics passed it.
