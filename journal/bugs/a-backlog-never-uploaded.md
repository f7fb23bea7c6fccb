# A backlog never got through a slow link

**Found by** an independent test of outside services. A link carried 1,071 MB for 230, and no restore point came.

**Cause.** Each request had 30 s in all, so all packs timed out together and were sent again.

**Fix.** A read fails only after 30 s of silence. A write has a second more for each 64 KiB, and that doubles after a timeout. The same backlog now takes 234 MB. **Cost:** a server that takes a whole pack and never answers holds its upload for five minutes.

**Test.** The case `backup/pack-takes-over-half-a-minute`.
