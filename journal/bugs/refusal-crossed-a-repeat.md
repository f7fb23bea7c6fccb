# A refusal crossed a repeated subscribe

**How it showed.** The network delayed a refusal until Python's client had timed out and subscribed again. That subscribe succeeded, and the consumer heard nothing.

**Cause.** For this client a `CloseConsumer` [goes before the refusal](../first-subscribe.md). It names no request, so it disconnected the newer subscribe.

**Fix.** A client whose subscribe times out closes that consumer before it repeats it. If that close comes after the broker's refusal, the two have crossed, and the broker
closes the connection.

**Cost.** The connection's other producers and consumers then attach again. So they do if an application closes a consumer just as it is refused.

**Test.** `a_connection_is_closed_if_the_close_before_a_refusal_could_hit_the_next_subscribe`.
