# Checks that the fixes left looser

**Found by** a second reading of every change to a test or checker since `6f861a0d`. It named 15 up to `d8efca20`, and these are closed. **The following are open.**

| Check | What could pass unseen | What would close it |
|---|---|---|
| In the simulator's seeds with schemas, overlapping forced deletions skip the check that no topic outlives its deletion | Such a topic, in those seeds alone | Judge each deletion by itself |
| In those seeds, etcd is lost only once schemas and feeds are saved | A number that is given twice after a rebuild | Let the checker know which were confirmed |

Two more changed tests have their old forms back, as known issues: an idle broker behind a translated address, and Python's two delayed messages with one content.

## Two that directed tests make up for

- In the simulator, any unanswered ack of Go's excuses an abort. A broker that aborts at a mere disconnection fails `a_transaction_of_gos_outlives_a_connection_that_ends_before_a_held_ack_is_answered`.
- Go's suite has an expected failure about a deleted schema. A deletion that does nothing fails `a_number_keeps_its_meaning_when_a_plain_topic_or_its_schemas_are_deleted`.
