# After a rolling restart, Go's producers circle among the gateways

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Default clients with 48 to 300 topics each have three gateways in their URL, and the brokers are restarted cleanly. Producers then reconnect 45 to 120 times a second, in some runs for 20 s and in others until the run ends. With one gateway in the URL, none does.

**Cause.** Two workarounds feed each other. A producer that returns on a connection from which it was evicted costs that connection (`ProducerQuirks::on_attach`), which interrupts other attaches, and Go makes those twice. The second comes through the next gateway, so `free_name` in `attach_producer.rs` evicts the first and says so. Go takes that for the end of its present attachment, and attaches through the third.

**Proposed fix.** Never tell a client of the eviction of an attachment that it has itself replaced.

**Test.** The case `gateway/go-circles-among-gateways`, which is expected to fail.
