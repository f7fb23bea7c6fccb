# Forgetting a rack ended the rule of two racks

**Found by** reading the manual, which admitted it, and shown by a model tester.

**How it showed.** etcd and one of three racks were lost, and the rebuild named that rack with `--lost`. While a second rack was down, the first confirmed 10 of 10 messages alone, and its loss then took them. `storage forget` did the same to a running cluster.

**Cause.** The rule followed from the racks of the active nodes alone, so it went with the third rack.

**Fix.** A cluster that has had three racks keeps the rule until an operator lifts it with `--even-if-racks-are-too-few`, of `storage forget` or `storage drain`. That needed no new record. A node is pledged to its rack only while there are three, and the pledge of a node that is draining or forgotten no longer ends by itself. Any such pledge keeps the rule, and lifting ends them. So it holds at level 1 too, and through a rebuild or a restore of etcd.

The active nodes' pledges still follow the active racks alone. Otherwise nodes of 0.1.0 would end them, and newer ones make them again, without end.

**What is left.** An operator who renames the racks of running nodes, so that only two names are left, has said that there are two. If no node has ever left, the rule then ends, and the alert `RacksMissing` fires.

**Cost.** With two racks left, new messages get two copies until repair adds the third, and publishes wait while either rack is down. A cluster that gave up a rack before this fix, and has ever forgotten a node, has the rule again until it is lifted.

**Tests.** `a_third_rack_brings_the_limit_and_only_an_operator_lifts_it`, which replaces the test that demanded the opposite, and `a_rebuild_without_one_of_three_racks_keeps_the_rule_of_two_until_it_is_lifted`. `a_rack_confirms_alone_only_after_a_witness_or_an_operators_word` now has its operator lift the rule. The simulator holds a cluster to the promise after a rebuild that has lost a rack.
