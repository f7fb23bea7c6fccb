# Which changes of schema are admitted

**Verdict.** The check follows Avro's specification, bends only where the decoders do, and is held against two real decoders on generated pairs. **This stands.**
Repeat with `PAIRS=1500 make cases CASES=schemas`.

**Problem.** The first check was a specification rewritten by hand, and tested against its author's reading. It took any branch of a union whose fields fitted, where decoders choose by name.
[Consumers got wrong values](bugs/a-changed-schema-gave-wrong-values.md). Trying branches also meant that no result could be remembered, so 60 event types with a shared header were "too intricate".

| Option | Outcome |
|---|---|
| The crate `apache-avro` | [Tried before](catalogue-isolation.md#whether-a-crate-can-replace-our-avro). It has no bound on its work, and refuses what stock clients generate. |
| Pulsar's verdicts | Not built. It admits a change of a decimal's scale, and compares only the root name of a native Protobuf schema. |
| **The specification, without backtracking** | Chosen. Each pair of types is checked once, from a list, so there is no limit on depth. A union of 2,000 event types passes. |

## Where it departs from the specification

| Here | Because |
|---|---|
| The outermost record may be renamed. | Clients take that name from a class, and all pass over it. |
| An inner record may be renamed if the reader's schema came from Java's client, and there is no other record to confuse it with. | Java reads it rightly, and such programs run today. Python fails, and then decodes by position. |
| A default of null fits any type. Any other default is checked only when it is needed. | Clients generate the first. A wrong default that nobody reads harms nobody, and Pulsar takes it. |
| In a union, an enum or a fixed keeps its namespace. | Java finds it only by its full name. |
| Two logical types must be equal, and plain bytes are no decimal. | The specification says so only of two decimals, but milliseconds that are read as microseconds are as wrong. |
| For JSON, aliases, an enum's default, and string to bytes do not count. | Its parsers never see the writer's schema. |

A version that is stored is recognised by its digest, and never checked again. A flaw in it does not keep a sound schema from following it.

The check cannot tell a sound change from an unwanted one. For that a namespace can reserve new versions for administrators, by Pulsar's `isAllowAutoUpdateSchema`.

## What we guessed wrong

- We took "decoders ignore a record's name" from one test of Python's client. That client overwrites the outermost name, and nothing else.
- We meant to admit a renamed record only if the layout was the same. That would have refused Java's usual way of evolving a class.

## What it cannot see

A field that is renamed with an alias and a default passes `FULL`, as the specification says, and an old reader then gets the default.
Under the older `PROTOBUF` type only Java's client sends field numbers, and only the outermost message's.

## What only properties say

Those numbers, and a pair's encoding, are in properties, which the digest leaves out. A wider digest would no longer have matched the stored ones, and a namespace that allows no new version would have refused its own producers.
So for these two types a version with the same digest is read, and its properties are compared. That costs their attaches one more read.
