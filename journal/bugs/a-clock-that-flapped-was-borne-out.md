# A clock that was fast twice was borne out by its own correction

**Found by** an independent test of the fix that asks every node for its clock. With 8 of 18 storage nodes silent, a broker's clock was two days fast twice within 10 s. All 20 fresh messages expired under a time to live of an hour.

**The cause.** A round of questions noted the clock's setting once, but held each answer against the clock as it then was. Answers that had queued behind silent nodes came after the correction, and so made the fast setting trusted.

**The fix.** Every answer is held against the setting with which its round began.

**The test** is `an_answer_is_held_against_the_clock_as_it_was_set_when_the_round_began`.
