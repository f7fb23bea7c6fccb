# Empty properties took 24 times their charge

**How it showed.** A producer stored 32 versions of a schema with 130,000 empty properties each. Twelve reads of them took the broker to 2,500 MiB.

**Cause.** An empty property counts as two bytes, which is its size in the store, but takes 48 in memory.

**Fix.** A schema may have 1,024 properties, so all the versions of a topic have at most 6 MB of such overhead.

**Cost.** A schema with more is refused. One that is stored already can still be read.

**Test.** `a_schema_cannot_be_made_of_empty_properties`.
