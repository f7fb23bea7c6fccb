# The last member saved the catalogue alone

**Found by** seed 42796000023599, at `88444210`. Release 0.1.0 has the same rule.

**How it showed.** Two storage nodes had joined, and one of them was forgotten. The store then called the catalogue saved on the word of the other. That one's disk was emptied and etcd was lost, and the rebuild lacked a namespace's record of its feeds. The new rack in the first report had nothing to do with it.

**Cause.** A cluster with fewer members than an ack quorum waited only for those that it had, since it can have stored no message. That is true while it is founded, but not after it has lost nodes. With no member left, everything counted as saved. The declaration in the seed was never reported as done, because such changes wait for a quorum. A client's new topic or schema and an operator's command did not.

**Fix.** Once as many nodes as an ack quorum have begun to join, nothing counts as saved until as many members have it. A forgotten node counts among the former, and so does its replacement.

**Rejected.** Always waiting for a quorum would refuse every command between the start of etcd and that of the storage nodes.

**Test.** `the_last_member_saves_nothing_alone`, with the planted bug `last-keeper-saves-alone`. The simulator's check is unchanged.
