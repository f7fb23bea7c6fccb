# A node called itself caught up while it lacked 99% of the entries

**Symptom.** One of three storage nodes was down while a broker restarted. On its return `/caught-up` answered 200 within 0.6 s. Rolling
maintenance then took the next node down, and left one copy.

**Cause.** The new generations had an empty seat, and named that node nowhere. It waited only for the generations that named it.

**Fix.** etcd indexes the closed generations that have an empty seat, in the transaction that writes their records. After its own catching
up, a node waits until no open or closed generation has an empty seat that it could fill. A seat leaves the index only once its new holder has all of it.

**Cost.** One more key for each such generation. A node that is too full to fill those seats does not call itself caught up.

**Test.** `a_node_has_not_caught_up_until_it_has_filled_the_seats_that_were_left_empty` in `tests/scenarios/maintenance.rs`.

**Three holes in that fix.** A replacement with a new name did not wait for the forgotten node's seats, which now count as empty. The index lacks what an
earlier build closes, and the brokers are upgraded last; so at its first start with this build, or on an empty disk, a node reads every closed generation
once. And an earlier build's trim left its key in the index, for which a node then waited for ever; so the record now has the last word.
`crates/drivers/metadata/tests/etcd/vacancies.rs` shows all three.
