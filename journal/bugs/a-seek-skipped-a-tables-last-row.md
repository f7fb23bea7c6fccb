# A seek to a table's last row skipped it

**Found by** an independent test of the clients, with a reader that had asked `hasMessageAvailable`.

**Cause.** A seek to the message that was named as the last kept its view, although that table had been retired.

**Fix.** It keeps the view only if that can still be served from there.

**Test.** `a_seek_to_the_last_row_of_a_retired_table_finds_it`.
