# The bucket's keys were read once

**Found by** an independent test of outside services. After a rotation nothing was read or uploaded, and the site missed its promotion.

**Cause.** The client was given fixed keys.

**Fix.** It reads the file again each second, and keeps the last good keys.

**Test.** The case `backup/new-keys-need-no-restart`.
