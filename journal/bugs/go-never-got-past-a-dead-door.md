# Go never got past a dead door

**Mended.** With three doors in its URL, and one of them down, Go's client 0.21 did not reconnect at all. Nothing was lost.

**Cause.** The client takes the next address of its URL for a lookup, for a redirect through a door, and for the attach. It retries only the first of those at another address. Our [redirect of each first lookup](go-subscribed-twice.md) made an attempt three steps long, so each one met the dead door.

**Fix.** A lookup that has come through a door is not redirected, so an attempt needs only two live doors in a row. With several doors the redirect was of no use anyway, since it did not come on the consumer's connection.
With one address it did, and the client is now treated as one with an `http` URL always was. Releases 0.20 and 0.21 are sent back instead, earlier ones note no second reconnection, and 0.22 ignores an obsolete note. A client that does not say its release is still redirected, since the lookup is its only guard and a stall is better than a loss.

**Cost.** After an unload, a consumer behind a door is refused once, and comes back 100 ms later.

**The client's own fault.** With two doors in the URL and one down, every attempt still meets it. Name one address that balances over the doors, or three.

**Test.** `gos_lookup_is_not_sent_on_through_a_door_unless_nothing_else_guards_it`.
