# A gateway's restart gives lanes other ports

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Two lanes' addresses hash to one port, and their brokers have joined against the order of the alphabet. With twelve brokers of four threads, a restart of 0.2 s moved 24 of 48 ports, and ended half of the forwarded connections.

**Cause.** `Ports::assign` in `control/src/gateway/ports.rs` settles collisions by the order of arrival, and a new process meets all lanes at once.

**Proposed fix.** A gateway that starts should take over the ports that are in force, from its kernel's table or from the brokers.

**Test.** The case `gateway/restart-moves-the-ports`, which is expected to fail.
