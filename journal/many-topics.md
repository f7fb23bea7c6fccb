# Hundreds of thousands of topics on a broker

**Verdict.** Whatever visits every topic or connection does so in slices, and a listing asks etcd for narrow ranges. **This stands.**
Repeat with `make drills DRILLS='many-topics-crash quiet-topics'`.
