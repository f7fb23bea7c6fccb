# A refused schema destroyed another topic's deleted versions

**Found by** an independent test of clients.

**How it showed.** A schema that could never fit the quota was refused. Python then read another topic's older messages with their fields swapped.

**Cause.** Deleted versions were given up one index at a time, before it was known whether their room would do. And Python decodes by its own schema if a message's is gone.

**Fix.** Nothing is given up unless all that may be would make enough room. The quota no longer takes a version that was deleted without force, since its topic's messages name it; the new schema is refused instead.

**Test.** `a_refused_schema_costs_no_deleted_version_and_only_force_frees_a_live_topics`.
