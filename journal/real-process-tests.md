# Testing real processes with the official client

**Verdict.** Rust tests start and break real clusters, and drive one stock client over a pipe. They wait on conditions, never on time. **This stands.**

**Problem.** The simulator runs the deciding code, but not the sockets, threads, disks, etcd, or a client that somebody
else wrote. Those need real clusters, on 2 cores as on 32, in several checkouts at once, without flakiness.

**Who drives whom.** A Rust test starts a cluster from its manifest and breaks it. One Java process holds the client, and
the test calls its methods over a pipe between faults. The only call about time is `advance`: wait until every topic has
acknowledged and delivered messages sent after now. So no test sleeps, and a slow machine only makes it longer.
Rejected by reasoning and never built: JUnit driving the processes (two test runners, and the faults far from the Rust
code), and a Rust client (it would share our own misreadings of the protocol).

**Were the scenarios right?** They were written before Ledgerline ran, so they were first run against Pulsar 4.2.4. All
feature scenarios passed there, and so did the load without faults.

**Can the load's check fail?** With a Pulsar broker killed under it, it reported in both of two runs that a message "came
again after its ack was confirmed". That is Pulsar's known behaviour: its receipt does not wait for the cursor's write.
The check needs no timing. A consumer never acks a message again once it has the receipt, so a forgotten ack stays
forgotten until a new consumer finds it at the end. One of the two runs had Pulsar's deduplication off, in the hope of
seeing a duplicate too. It saw none, so that run shows nothing about the check for duplicates.

**Leaving nothing behind.** Each node has a watchdog shell that blocks on a pipe from the test, and kills the node's
process group when the pipe closes. Rejected by reasoning: `PR_SET_PDEATHSIG` needs `unsafe`, follows the parent
*thread*, and does not reach the etcd that a node starts.

**Ports and cores.** A cluster needs a *slot*: a locked file that stands for 160 ports and two cores. Asking the kernel
for free ports was rejected, because a killed node must get the same port back, and meanwhile any outgoing connection
may take it. Slots lie below 32768, out of the range for those.

**A fresh binary.** Cargo rebuilds only a package's own binaries for its tests. So `ledgerline` is a library with a
three-line `main`, and `tests/` has a second such `main`. Tests run the debug profile, with its assertions on.
