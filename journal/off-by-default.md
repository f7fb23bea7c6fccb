# Three switches that are off by default

**Verdict.** A switch is off by default only if it is wrong for most users, or needs something that only they can supply. Each has a comment beside it that says what it gains, why it is off and when to turn it on.
These three had no entry of their own. None of their gains was measured. **This stands.**

| Switch | It gains | It is off because | Turn it on when |
|---|---|---|---|
| `insecure` | A node that others can reach, with no certificates to make | Whoever reaches an open storage port can read or fence any ledger | The network is trusted, or a container is used for tests |
| `capacity_bytes` | A node that stops short of filling its file system | A node should have a file system to itself, and no figure suits every disk | It must share one, or a test needs a full node |
| `LEDGERLINE_LOG_FORMAT=json` | Fields that a collector can index | A first log is read in a terminal | Logs go to a collector |
