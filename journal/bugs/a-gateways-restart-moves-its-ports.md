# A gateway's restart gives lanes other ports

**Found by** a model tester, on real processes.

**How it showed.** Two lanes' addresses hash to one port, and their brokers have joined against the order of the alphabet. With twelve brokers of four threads, a restart of 0.2 s moved 24 of 48 ports, and ended half of the forwarded connections.

**Cause.** `Ports::assign` in `control/src/gateway/ports.rs` settles collisions by the order of arrival, and a new process meets all lanes at once.

**Fix.** The kernel's table has a map of each port to its lane's hash, which the next run reads. A relay's connections end with its process anyway.

**Cost.** None.

**Tests.** `a_new_run_inherits_the_ports_in_whatever_order_the_lanes_came` and the case `gateway/restart-moves-the-ports`.
