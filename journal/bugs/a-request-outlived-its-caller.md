# A request that had waited for etcd was carried out after its caller had hung up

**How it showed.** In the promise check, a request for a subscription waited at a broker that was cut off from etcd. Its caller gave up, repeated it elsewhere, and later deleted the
partitioned topic. When the cut healed, the first request made the topic anew, as a plain one. In the same way a time to live could be set after its caller had lifted it, and a schema could be deleted.

**Cause.** Most requests checked their caller once, before they read etcd. A read can wait for any time, and the write that follows is guarded only by what was read.

**Fix.** A request's store begins no write once its caller may have given up. That holds for every route. Deletions and growths, which note what they are about while their caller
waits and should not be left half done, ask for a store without that check.

**What remains.** A write that has been begun may still apply late, as any request without an answer may. It is guarded by the revisions that were read, so it changes no record that has been written since.

**Cost.** None.

**Test.** `a_request_that_has_waited_for_etcd_writes_nothing_once_its_caller_has_hung_up`, and the case `admin/late-subscription-revives-topic`.
