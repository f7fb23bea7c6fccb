# A connected device thwarts the deletion of its namespace

**Found by** an independent test, in which a forced deletion answered 409 in 34 of 48 tries.

**Cause.** The device subscribes again as soon as its topic has gone, and that makes the topic anew. A deletion spares whatever is newer than its request, because the request may be a late one whose caller has given up. So the answer is true: the namespace has a topic.

**Why it stays.** To keep clients out during the deletion would gain nothing. A moment later the same device would make the topic, and with it the namespace, but without its policies. The refusal now names the remedy, which is to turn automatic creation off first.

**Test.** The case `devices/namespace-is-deleted-under-a-device`.
