# Open finds beside the fixes

**Found by** independent tests of the fixes, on the real program. Each repeated, and held without its trigger. The causes come from reading, and no fix has been tried.

| Find | At | Cause |
|---|---|---|
| After a restore, a packet ID hides a new order at QoS 2, if the device's first connection breaks before it has read the releases, or its filter got QoS 2 after the point. | `1d270833` | `GuestAsk::Listen` clears `has_lost_ids` before any release is answered. `forget_restored_ids` goes by the filters at the point. |
| The upgrade of a site that an earlier build has restored doubles the messages at QoS 2 that are under way. It came with `accdd90e`, which mended a loss. | `1d270833` | An earlier build's guest names restore 0, so `forget_restored_ids` takes the upgrade for a restore. |
| A time to live takes a view that an operator prepared at the latest back into an earlier commit. | `c85e633d`, `ef485a5b` | `prepared::on_view` resets the cursor to its saved start, which erases what `pass_decided` had acked. |
