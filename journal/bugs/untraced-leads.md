# Leads that nobody has traced

This page lists what an independent test saw once or twice, or what was found by reading, until it has a control or a test.

- Go's client 0.21 once panicked in `sendRequest.done`, with 250,000 sends pending, while it was paused now and then and its broker failed. By reading, `ReceivedSendReceipt` looks at the first pending send and removes it in two steps, without a lock. So the readers of an old and a new connection could both complete one send. The run kept no wire, so that is not shown.
