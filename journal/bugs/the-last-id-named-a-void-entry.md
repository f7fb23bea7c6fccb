# The last ID named an entry that nobody is shown

**Found by** the simulator, in seed 70644400000662. Our guess had been that the seed lost too many disks. It had not.

**Cause.** Two kinds of entry at a topic's end are no message: void ones, and the early chunks of unfinished messages. The last ID stepped back once over the first kind, and then once over the second.
A takeover left a feed with a void pointer that early chunks followed, so its last ID was that pointer. Any topic could do the same with an aborted transaction, or name an early chunk before an open one.
A reader was told that there is a message, and waited for it. Nothing was lost.

**Fix.** It steps back until neither kind is left. Only the latest row of early chunks was known, so each edge of withheld entries now saves the row before it.
`the_last_id_passes_over_aborted_messages_and_unfinished_ones_in_any_order` shows it.
