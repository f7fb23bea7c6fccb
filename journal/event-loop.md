# One hand-written event loop for each lane

**Verdict.** Each lane is a plain epoll loop that works in turns, and writes each socket once a turn. **This stands.**

**The problem.** The budget is about 16 µs of CPU for each message over the whole cluster. Measured before any code
was written: one packet for each hop costs 32 µs a message, everything coalesced costs 1.7 µs, and waking an idle core
costs 24 µs. A broker also holds 3,200 sockets, and an idle one may cost 16 KB. So what matters is how many messages
share each system call and each wake-up.

**Options.** Only the last was built. The others were rejected by reasoning, and have no numbers.

- *A tokio task for each connection, with channels to the shard's owner.* Every frame crosses a channel twice, each
  task keeps its own buffers, and nothing marks the moment when all that has arrived is handled, which is the right
  moment to write.
- *io_uring.* Fewer system calls, but the kernel's TCP work remains, and many container runtimes forbid it.
- *A plain epoll loop (`mio`) in turns.* Read each ready socket once into a buffer that they all share; hand the frames
  to the state machine, which encodes its output straight into the sockets' buffers; write each dirty socket once.
  A busier lane has longer turns and so fuller writes, and an idle one adds no delay. This is the `net` crate.

**Details that were decided with it.**

- A short read or write proves that the socket is empty or full, so the call that would return `EAGAIN` is skipped.
  The exception is a close that arrives together with data: no second event comes, so then we read to the end.
- Emptied output buffers go to a shared pile of at most 16 MB. An idle connection holds no buffer.
- Under overload a socket is left unread from its next publish on, and only then: consumers' acks and permits on other
  connections still flow. That client's pings are stuck behind its publishes, so the broker sends it pongs unasked.
  Otherwise a client with a short keep-alive would reconnect and resend everything, adding to the overload.
  The price: a consumer that shares a connection with a throttled producer has its acks delayed too.
- Throttled sockets take turns. Resuming them all in a fixed order would let the first one use all the room each time.
- A storage link that falls too far behind is closed, not waited for. Its seat fails, and the owner rolls.
