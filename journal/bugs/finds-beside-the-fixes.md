# Open finds beside the fixes

**Found by** independent tests of the fixes, on the real program. Each repeated, and held without its trigger. The causes come from reading, and no fix has been tried.

| Find | At | Cause |
|---|---|---|
| A time to live takes a view that an operator prepared at the latest back into an earlier commit. | `c85e633d`, `ef485a5b` | `prepared::on_view` resets the cursor to its saved start, which erases what `pass_decided` had acked. |
