# A reset to a low ID, or a seek to 0, dropped the whole backlog

**Who found it.** An independent test of mistaken admin requests.

**How it showed.** A reset to `7:120`, the example in our own help, answered 204, and 0 of 200 unacked messages came. A reader that started there had no message.
`subscriptions seek scans billing 0` printed "Moved", and 0 of 50 came.

**Cause.** An ID without a tag was always read as one that Java's helper had packed, so 7 was a generation still to come, and that meant the end. The lone `0` was read as an age, which meant now.

**Fix.** An ID without a tag counts as packed only if it names an entry that the topic has, or the place after one (`Chain::is_stray`). Any other is below all of the topic's IDs, so to a client it means the start.
An operator's is refused, and so is a whole ID whose generation is after the topic's newest. The command line takes no ID without a tag, since `09:30` is one too. It also refuses an age without a unit, and a time in the future.

The same mistake was in two more places. A `POST` of a namespace's policy without a body unset it, although the caller had put the value in the query. And `feeds delete` and `topics schemas` took a non-persistent name for its persistent namesake. All are refused now.

**What is left.** An ID from Pulsar that equals the packed form of one of the topic's own is still taken for that by the brokers: the two have the same bytes. That is a term of promise 2 (`a_foreign_id_names_a_message_only_if_it_equals_that_ones_packed_id`). A size without a unit is bytes, which scripts rely on.

**Tests.** `a_reader_that_starts_below_every_id_misses_nothing`, `an_operator_cannot_move_a_subscription_to_an_id_that_the_topic_never_gave_out`, `a_place_or_an_age_with_two_meanings_is_refused`,
`a_request_that_could_mean_something_else_changes_nothing`. One row of `a_reader_starts_at_its_id_or_at_the_next_entry` had asked for the skip; it now asks that of the whole ID.
