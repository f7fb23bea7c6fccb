# Open finds beside the fixes

**Found by** independent tests of the fixes, on the real program. Each repeated, and held without its trigger. The causes come from reading, and no fix has been tried.

| Find | At | Cause |
|---|---|---|
