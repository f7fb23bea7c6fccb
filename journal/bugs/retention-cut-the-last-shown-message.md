# Retention cut the last chunked message in two

**Found by** an independent test of the clients: `hasMessageAvailable` stayed true, and nothing came.

**Cause.** Retention kept the last stored message whole. That was an aborted one, and readers are told of the last that is shown.

**Fix.** It keeps both.

**Test.** `the_last_message_stays_whole_although_an_aborted_one_follows_it`.
