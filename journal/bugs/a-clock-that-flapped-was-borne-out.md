# A clock that was fast twice was borne out by its own correction

**Found by** an independent test of the fix that asks every node for its clock. With 8 of 18 storage nodes silent, a broker's clock was two days fast twice within 10 s. All 20 fresh messages expired under a time to live of an hour.

**The cause.** A round of questions noted the clock's setting once, but held each answer against the clock as it then was. Answers that had queued behind silent nodes came after the correction, and so made the fast setting trusted.

**The fix.** Every answer is held against the setting with which its round began.

**Since then** answers are held against [the time since boot](../agreed-time.md), which nobody sets. The machine's wall clock is read once for each comparison, as one vote. The case `expiry/one-clock-is-fast` moves it in both directions.
