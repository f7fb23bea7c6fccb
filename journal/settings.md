# Settings: a few flat keys, and one for memory

**Verdict.** An operator has 26 keys that change how a broker or a storage node behaves, and every size follows from `memory_bytes`.
There is no other way to reach the internal values. The reference is generated from the `Config` types. **This stands.**
`make settings` writes [the reference](../docs/reference/settings.md), in which the keys can be counted.

## The problem

Each crate's struct of sizes and times derived `Deserialize`, so every field that a test wanted to vary became a public key. In one
round they went from 40 to 107, in six tables. At least 33 were in no document. To give a broker more memory, an operator had to
raise a dozen numbers, each for one lane, and add them up by hand. Release 1.0 would have frozen all of it.

## Options

Only the last was built. The others have no figures, since the question is what we promise and not how fast it is.

| Option | Why not |
|---|---|
| Document all 107 | Each would be a promise that a mechanism stays. Dozens belonged to mechanisms that were being removed in the same week. |
| Document 25, and leave the rest working but hidden | Whatever works gets used. The real-process tests would also go on running configurations that no user can have. |
| **A public type of its own, mapped onto the internal structs** | Chosen. Unit tests and the simulator still vary the structs. |

A key stayed if a runbook tells the operator to change it, or if it trades two things that only the operator can weigh, such as
latency against processor time. The keys have no tables, because a table names one of our crates and not one of their problems.
A dotted key is now one name, so a removed one is refused in full, beside the list of those that exist. `tuning.log.roll_bytes` is
kept as a second name, because scripts use it.

**Memory.** Each crate states its sizes for a lane of the default size, and `broker/src/memory.rs` scales them all. The default is
for each thread. A fixed default for the whole broker would be easier to state, but a machine with more cores would then get smaller
lanes, and would refuse what a small machine accepts. There is a least value, and not a floor under each budget, so that the parts
never add up to more than the operator gave. A storage node's `memory_bytes` sizes its buffers and its cache, but is no bound: its
reads and connections are not counted.

**The reference.** `schemars` already turns a type's comments and defaults into a schema, and a test renders that as tables.
Making every key a flag and rendering `--help` would have needed a second way to write lists and maps.

## What it cost

The mapping is more code than the derives were: the change added 372 lines that ship and removed 163. Timers that nothing varied
then became constants, which gave 50 back.

About a dozen real-process tests and the harness had reached a state through a private key. They now use the least memory, or cause the state as a client
would: long subscription names bring about a snapshot, and 300,000 delayed messages overflow the index where 20,000 did. That test
now overflows the index 2.4 times and not 20; `pulsar/src/tests/delays.rs` has the large ratios.

## What we guessed wrong

That the tests needed their keys. The one that turned off the tail cache, and the one that shortened the time slice, pass without
any setting, and both assert that they reach the state that they are about.
