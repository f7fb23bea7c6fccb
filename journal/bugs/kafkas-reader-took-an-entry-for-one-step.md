# Kafka's reader took every entry for one step and one answer

**Found by** model testers, at `1ecf8a5c`.

**How it showed.** There were three symptoms.

- A compressed batch of over 16 MiB came as one record with its compressed bytes, marked as unreadable.
- An encrypted batch takes as many offsets as it has messages, but comes as one record. Java and librdkafka got that record and never another.
- A feed adds its source's name to each record. One batch of 4 MB made an answer of 710 MB, which librdkafka refuses and which took the broker a gigabyte.

**Cause.** The reader unpacked a batch at once, wrote all of it into one answer, and then took the client to be past all its offsets. A client that asked for the entry's second offset got a new reader, which was sent the same entry, and so on for ever.

**Fix.** An entry remembers how many of its records have been taken. A large batch is unpacked in steps, as for devices. An answer ends inside an entry once it has 1 MiB, or more if the client has asked for that. The reader takes its client to be just after the last record that it was given. So a lone record keeps the offset that it had.

**Cost.** A batch of over 1 MiB may take several fetches.

**Tests.** `a_batch_that_is_too_large_for_one_step_comes_whole_in_several_answers`, `a_batch_that_cannot_be_opened_is_one_record_and_stops_nobody` and `an_answer_ends_inside_an_entry_and_the_next_goes_on_there`.
