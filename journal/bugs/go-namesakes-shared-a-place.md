# Two Go readers with the same names shared a place

**How it showed.** Two processes of one application chose the same subscription and the same name for their readers. One lost its connection before it had taken a message, and the other attached meanwhile.
When the first returned, it went on where the second had begun if both had asked for the latest message. If it had asked for an ID, it was not sent that entry.

**Cause.** A [place](reader-loses-its-place.md) belonged to the names and the consumer's id, which are alike in every run. [The mark](a-go-restart-was-taken-for-a-return.md) said that a reader was returning, but not which reader it was.

**Fix.** Each connection has a serial number, counted on from a random one. A Go reader's place also belongs to the number of its first connection, and its mark holds that number.

**Cost.** The mark is up to 17 bytes longer. A Go application that restarts without closing its reader leaves a place behind for six hours, as one with drawn names does.

**Test.** `gos_reader_keeps_its_place_although_a_namesake_has_read_meanwhile`.
