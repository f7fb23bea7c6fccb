# Checks that the fixes left looser

**Found by** a second reading of every change to a test or checker since `6f861a0d`. It named 15 up to `d8efca20`, and these are closed. **The following are open.**

| Check | What could pass unseen | What would close it |
|---|---|---|
| In the simulator's seeds with schemas, overlapping forced deletions skip the check that no topic outlives its deletion | Such a topic, in those seeds alone | Judge each deletion by itself |
| In those seeds, etcd is lost only once schemas and feeds are saved | A number that is given twice after a rebuild | Let the checker know which were confirmed |

Two more changed tests have their old forms back, as known issues: an idle broker behind a translated address, and Python's two delayed messages with one content.

## Two more, from a review

- Since `ef485a5b`, any unanswered ack of Go's excuses an abort in the simulator. That could hide a broker that aborts at a mere disconnection.
- The expected failure that `68088ce4` added to Go's suite could hide a failed deletion of a schema.
