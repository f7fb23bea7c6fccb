# An owner that had been cut off passed an old seek on

**Found by** reading, beside [the same fault of a paused owner](a-paused-owner-passed-an-old-seek-on.md). A storm had also once left a subscription before a seek that had succeeded.
That run was not kept. A late earlier seek is the only cause that we found for it, and the simulator checks every seek that has no such rival.

**How it could show.** A seek waits at an owner that is cut off. A proxy closes the client's connection, but the owner never hears of that. The client attaches to the successor, and seeks or consumes.
Within 25 s the old owner is reachable again, and passes the seek on.

**Fix.** Two checks, neither of which is a timer.

- The old owner first pings the client, and passes the seek on only after the pong. A client that answers on this connection has not attached elsewhere, since it has yet to hear of its eviction or waits for the seek.
- The call between the brokers can be held up too. So an owner refuses a seek from another broker once an operator or an attached consumer has moved that subscription under its ownership.

A seek from another broker also passed for an operator's reset, so that what it moved past was counted as dropped. It now has its own kind, `Asker::Relay`.

**Cost.** A seek that crosses a move takes one more round trip to its client.

**The term that remains.** As promise 5 says, a request without an answer may still apply. A seek that is held up between two brokers can do so after its client has given up, but not after a later seek.

**Tests.** `an_owner_that_was_cut_off_passes_no_seek_on_for_a_client_that_is_silent` and `a_seek_from_another_broker_drops_nothing_and_undoes_no_later_seek`.

## After two moves

An owner knows only of the seeks that it has served itself. So if the topic moved on once more, the third owner carried the old seek out, and undid one that the second had served. The first owner could do the same if the shard came back to it. Nor did a seek count as a later one if it had been relayed too.

A relayed seek now carries the epoch of the owner to which its consumer was last attached, and only that owner and the very next one carry it out (`RelayedRequests::may_seek`). Every move of the subscription counts as a later seek. The field needs level 2.

We had planned to save the generation of each subscription's last seek. The epoch needs no stored state, and a roll does not change it. Its price is that a seek which crosses two claims fails even if nobody has sought in between, and its client must repeat it.

The tests are `a_seek_from_another_broker_undoes_no_seek_that_an_owner_in_between_has_served` and `a_seek_from_another_broker_undoes_no_later_one_from_there`.
