# Checks that the fixes left looser

**Found by** a second reading of every change to a test or checker from `6f861a0d` to `d8efca20`. Nothing here was run. **These are open.**

| Check | What could pass unseen | What would close it |
|---|---|---|

Two more changed tests have their old forms back, as known issues: a growth from two partitions, and an idle broker behind a translated address.
