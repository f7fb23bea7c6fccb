# Interrupting requests to etcd in the simulator

**Verdict.** What each request to etcd means lies in the core, in `metadata-core`, and the simulator runs it one transaction at a time. In eight fresh seeds of seventeen, a request may pause between two transactions, be given up there, or lose its broker. **This stands.**

**The problem.** A request reads, decides and writes in up to twenty transactions, but the simulator ran each as one step. So no seed could see two brokers add a schema at once, or a request that was left half done.

## The options

| Option | Verdict |
|---|---|
| Give every transaction a latency of its own. | Rejected. It changes the timing of every fixed seed, on which the planted bugs and the drills' limits rely. |
| Run the transactions back to back, and sometimes come between two. | **Chosen.** It has dice of its own, and the fixed seeds and the timed drills have none of it. |

`sim --interrupted` gives it to every seed, together with schemas. The planted bug `schema-index-unguarded` needs two admissions to overlap, and fails 20 of the first 349 seeds.

## What it found

The interruptions alone found nothing. In 3,000 seeds there were 68,000 pauses, 3,900 requests that were given up and 279 crashes, and no failure came of them. The guess had been that they would find bugs.

Three faults came from modelling the catalogue's copies more truly, in runs with schemas: answers now wait until they are saved, and a restored store gets its catalogue back from the storage nodes.

- [The level made a restored catalogue look new](bugs/the-level-made-a-restored-catalogue-look-new.md).
- [A rebuild renumbered a new feed's schemas](bugs/a-rebuild-renumbered-a-new-feeds-schemas.md).
- [A broker's mirror](schemas-without-etcd.md) stopped telling a version when the count of its copies fell.

## What the checks still allow

- After a rebuild with one bad disk, an entry may be one copy short when repair moves a seat, since the bad disk had that copy. It may not be two short, repair may not lower the count, and the run must end with every copy.
- Deletions of one topic that overlap are judged by the one that was asked for first, because a deletion may take another's work for its own.
- The simulated operator gives each salvaged topic a retention, since no namespace's limits touch those. The simulator does not check that they keep their messages until then.
- A rebuild may undo a merge, if the parts have exactly the entries of the volume.
- In runs with schemas, the operator skips no node after a restore, since no promise covers what only such nodes knew. Reinstating the catalogue, and the operator's own writes, are still single steps.
