# Any token could write as a lane

**Found by** a model tester, on the real program. It is mended.

**How it showed.** A guest of another tenant read the cluster's ID from Kafka's Metadata, called a door, named a lane of another broker, and sent a lane's mail. Its letter removed another tenant's hold, and that group got none of its 100 unread records.

**Cause.** Three things met. A door relayed a client's bytes over a connection that showed the node's certificate. A lane took any such connection for a neighbour as soon as a frame began with the mail's magic. Only the cluster's ID then kept clients out, and Metadata told it to all.

**Fix.** Each of the three is gone. A relay shows no certificate (`Speaker::Client`). A connection is a neighbour's only by its very first bytes, which also protects a new lane from a door of the first release. Kafka's clients are told a keyed hash of the ID. The first two hold against a caller that knows the ID already.

**What it costs.** Kafka's clients see the cluster's name change once, if they knew a build from before the release. In a cluster without tokens, whoever was told the ID by such a build can still pass for a lane, and such a caller may do anything anyway.

**Tests.** `security/clients-write-no-letters`, whose caller knows the ID, and `a_client_is_not_told_the_clusters_id`.
