# A broker that was cut off held the clients of its door

**Symptom.** A rack lost its links to the others, while clients still reached it. Producers that came through its door stalled for 54 s, and direct ones for 2.7 s.

**Cause.** A door closed a relay only on news from etcd, and a broker that is cut off gets none.

**Fix.** Once a broker has lost etcd and all its shards are isolated, its door closes its relays and takes no caller. While any shard gets on, the door stays open, since etcd may be away for everybody.
With only that, Java still stalled for 16 s: its lookups stayed on a connection that the door had handed to a lane, and a lookup through a door cannot be redirected. So the lanes close those too. Java then stalled for 3.2 s and Python for 3.6 s, in one run on a busy machine.

**Tests.** `a_cut_off_broker_s_door_closes_its_relays_and_leads_to_no_lane_until_the_cut_ends`, and the case `proxy/cut-off-door`.

## What is left

Go's client takes the next address of its URL for each step of an attempt. With our redirect that made three steps, and so [it never got past one dead door of three](go-never-got-past-a-dead-door.md). That is mended, but each attempt can still meet the door that is down, and the client then doubles its pause. The slowest of 48 streams took 2.2 and 7.1 s after a kill, and 5.5 and 25.4 s after a cut, on a busy machine.

## A shut door gives schemas

A Java consumer of a feed with `AUTO_CONSUME` often failed to subscribe while one of its three doors was shut: 8 of 10 did, beside none of 58 other applications. It asks one address for the latest schema, and only once.

So a shut door now lets a caller in that names no lane. The lane answers its requests for schemas from the broker's mirror, and hangs up at any other question. A client sends all its questions for one address on one connection, so the lane first answers the schemas that are under way, for half a second at most.
A request that crosses that hang-up on the wire still fails.

**Tests.** `a_shut_door_gives_a_schema_and_nothing_else_before_it_hangs_up`, `a_shut_door_holds_no_client_for_a_schema_that_its_broker_lacks`, and the case `schemas/schema-at-a-shut-door`.
