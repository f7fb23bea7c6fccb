# A right on `orders` opened the topic `orders-partition-20270109`

**Who found it.** An independent test of rights.

**How it showed.** A token for `orders` read and deleted that separate topic, whose own token got 403 when it published over HTTP. So did a token for one real partition.

**Cause.** The catalogue knew that no partition has so high a number, and the rights did not. Every HTTP request but a read also needed a right on the parent, a publish too.

**Fix.** One function says which topic a name can be a partition of (`records::partitions::whole_of`), for the catalogue, tokens and grants. So the deletion of `orders` no longer takes the other's grants either. A publish is judged by the name that it writes to.

**Tests.** `a_topic_that_is_only_named_like_a_partition_has_its_own_rights`, `a_right_on_one_partition_publishes_to_that_one_over_http`.
