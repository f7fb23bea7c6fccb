# A reader forgot its gaps at its second return

**Found by** an independent test of transactions. After two reconnections in a row, Java's reader at the latest got half of an earlier commit.

**Cause.** With a full queue, Java names the ID before its first queued message. With an empty one it names the last that it took, which is lower. `ArrivingReader::continued` took that for a namesake's start.

**Fix.** A reader that owns its place, has not closed and names a message keeps its gaps.

**Test.** `a_reader_keeps_its_gaps_although_it_names_an_earlier_message_at_its_second_return`.
