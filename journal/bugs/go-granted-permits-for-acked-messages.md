# Go granted permits for acked messages, and blocked its own connection

**How it showed.** A Go consumer with a short queue took over a hundred batches of which all but one message had been acked by index. It waited for the receipt of each ack, and its first ack timed out.

**Cause.** The broker charges a permit for each message of a batch that is still unacked. Go's client also grants one for each that it passes over as acked. So every such batch left it with more permits than
before, and it was sent more entries than its queue holds. The thread that reads the connection then waits for room, and so reads no receipt for any consumer or producer on that connection.

**Fix.** Go's consumer is charged for the whole batch (`counts_acked_messages`).

**Cost.** It has fewer such batches under way than before, which is as many as its queue asks for.

**Tests.** `gos_consumer_pays_for_the_acked_part_of_a_batch_since_it_grants_permits_for_that_too`, and the case `clients/go-inherits-begun-batches`.
