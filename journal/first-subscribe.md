# A first subscribe that is told to try again

**Verdict.** For the C++ client from 4.1, and so for Python and Node, the broker sends `CloseConsumer` just before it tells a subscribe to
try again. Other clients hear what they heard before. This stands. To repeat: `cargo test -p cluster-tests python_repeats`.

## The problem

In 5 of 30 runs of a fault test, Python's `create_reader` timed out on a healthy cluster. Its shard had moved just then, and the client
logged "Ignoring reconnection request since we're already connected".

Since 4.1.0, `ConsumerImpl::connectionOpened` stores the connection before it sends the subscribe. 4.2.0 forgets it again if a running
consumer is refused, but not if a new one is, so the retry that it schedules does nothing. Only a closed socket or a `CloseConsumer` clears
it. A producer stores its connection only on success, and has no such fault.

With all storage nodes down for 8 s and `wait_seconds = 1`, Python 3.13.0 asked for 20 of each:

| | Consumers | Readers | Producers |
|---|---|---|---|
| Before | 0 | 0 | 20 |
| After, with one I/O thread or four | 20 | 20 | 20 |

## Options

Only the last was built. The others were judged from the client's source.

- **Another error code.** Every code that is retried takes the same path, and an `Error` never makes this client close its socket.
- **Close the connection.** That sends away every other producer and consumer on it.
- **`CloseConsumer` alone.** The client reconnects only once its subscribe is answered or has timed out.
- **`CloseConsumer` after the refusal.** A running consumer has left the connection by then, and logs an error for each. If the close came late,
  it could hit the next subscribe.
- **`CloseConsumer` before the refusal.** Each of the two takes a step of the client's backoff, which would then grow fourfold, for running
  consumers too. A close that names a broker takes no step, and the refusal cancels its timer. So it names this lane. The waits
  were 0.1, 0.19, 0.37, 0.74, 1.6, 3.0 and 6.4 s.

The first plan was one more of the topics' `Habits`. But attaches are refused in many places, and some cannot tell whether the client has
since repeated its subscribe. A close that hits the newer one can leave a consumer that is subscribed and hears nothing. So the session remembers
each consumer's latest subscribe. A refusal that crosses a repeat on the wire can still do that, but only if the first subscribe had timed
out at the client, and the second then takes longer than the client's backoff. [That now costs the connection](bugs/refusal-crossed-a-repeat.md).

## Not mended

`has_message_available` fails if its question crosses a move. The client passes every error of `GetLastMessageId` to the application, and
only the consumer's next owner could answer. Pulsar fails it too, with `MetadataError` and "Consumer not found".
