# A case of feeds failed by chance

**Found by** a run of `feeds/older-schemas` that left no verdict. Under load, 4 of 232 runs did so.

**The cause** is the Python client's own crash when it unsubscribes from several partitions. A debugger showed it in `MultiTopicsConsumerImpl::unsubscribeAsync`, and a bare loop shows it against `451d1bec` too.

**The fix.** The case closes its consumer, and deletes the subscription over HTTP. It asserts what it did before.
