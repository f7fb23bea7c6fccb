# TLS records without data kept a thread to themselves

**How it showed.** One connection without a token sent empty records and key updates faster than the lane could decrypt them. A tenant of that lane waited
4 to 12 s for a receipt, and the stranger outstayed its 5 s.

**Cause.** A read went on until its buffer was full of plain text, or the socket was empty. Such records fill nothing.

**Fix.** A read also ends once it has taken 20 KiB more from the socket than it has yielded, and the connection is read again in the next turn. The storage
port uses the same code. On the HTTP ports, the runtime ended a task's turn only after 128 reads, which a few dozen callers could add up to seconds on the thread
that keeps the node's lease. There a connection now gives way after every 20 KiB.

**Cost.** A client that sends very small records is read in more turns.

**Test.** `a_read_ends_however_little_data_the_records_carry_and_the_next_goes_on`, `a_caller_that_never_stops_sending_takes_turns_with_the_others`.
