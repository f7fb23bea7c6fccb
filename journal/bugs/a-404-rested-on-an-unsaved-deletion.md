# A 404 rested on a deletion that no node had saved

**Found by** reading, and shown by an independent test of the operator's tools.

**What happened.** A deletion got 503, and its repetition 404 or 204. After a rebuild the tenant, topic or schema was back.

**The cause.** An answer waited for the records that it had read to be saved, and a missing record has no revision.

**The fix.** Every deletion rewrites one key, and every read of the catalogue rests on that too.

**The test** is `metadata/unsaved-deletion`.
