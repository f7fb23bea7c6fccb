# Plain words in the ledger and the storage node

**Verdict.** Each word of the ledger has one meaning, and is a plain one where possible. **This stands.**

**Problem.** An independent audit found names that had to be opened to be understood, and words with several meanings. The
`ledger` crate had two types called `Witness` and two called `Testimony`. A *mark* was a ledger's confirmed length and also a
coverage counter, *doubt* had four meanings and *vet* had two. Older commits and some of this journal use the old names.

| Was | Is |
|---|---|
| mark | confirmed end |
| `Chore`, `Holdings` | `Maintenance`, `Inventory` |
| `Plea`, `plead` | `ConsentRequest`, `report_impasse` |
| `Account`, and its `Witness` | `TakeoverReport`, `SeatReport` |
| `Standing`, `Fate`, `Kinship`, `Duty` | `GenerationStatus`, `Action`, `Provenance`, `GenerationState` |
| vet | `check_format` for files, `CheckLineage` for etcd |
| `Pile`, `Crowd` | `Arena`, `GroupCommit` |

**Options for *mark*,** which were only reasoned about. Kafka's *high watermark* is the same idea, but our *watermark* is
another one, and is in the names of stored files. BookKeeper's *LAC* is an abbreviation that a reader who knows Kafka would have to look up.
*Confirmed end* needs no lookup, and the glossary gives Kafka's word beside it.

**Kept.** *Seat* and *holder* are in the console and in error messages, and BookKeeper has no single word for either. *Tenure* could have
been *epoch*, but a shard has an epoch too, which counts where a tenure is random. The JSON fields `witnesses` and `said` and the
path `/holdings` are transmitted, so they keep their old names.

**The reconciler** was one type whose methods lay in five files, four of which imported each other in a circle. Each part now owns its
state and is handed a shared `Context`. Moving only the types' definitions would have satisfied the check of imports and changed
nothing for a reader.

**How we know that nothing changed.** The simulator's trace fingerprints were the same before and after: 200 seeds for the renames,
and 400 for the rest. The golden files changed only in the names of types and fields. Longer names and one step to a line added
about 150 lines, which were won back by deriving `Default`, by deleting code that was written twice, and by shorter signatures.
