# A broker that was cut off held the clients of its door

**Symptom.** A rack lost its links to the others, while clients still reached it. Producers that came through its door stalled for 54 s, and direct ones for 2.7 s.

**Cause.** A door closed a relay only on news from etcd, and a broker that is cut off gets none.

**Fix.** Once a broker has lost etcd and all its shards are isolated, its door closes its relays and takes no caller. While any shard gets on, the door stays open, since etcd may be away for everybody.
With only that, Java still stalled for 16 s: its lookups stayed on a connection that the door had handed to a lane, and a lookup through a door cannot be redirected. So the lanes close those too. Java then stalled for 3.2 s and Python for 3.6 s, in one run on a busy machine.

**Tests.** `a_cut_off_broker_s_door_closes_its_relays_and_takes_nobody_until_the_cut_ends`, and the case `proxy/cut-off-door`.

## What is left

Go's client takes the next address of its URL for each step of an attempt. With our redirect that made three steps, and so [it never got past one dead door of three](go-never-got-past-a-dead-door.md). That is mended, but each attempt can still meet the door that is down, and the client then doubles its pause. The slowest of 48 streams took 2.2 and 7.1 s after a kill, and 5.5 and 25.4 s after a cut, on a busy machine.

A Java consumer of a feed with `AUTO_CONSUME` often fails to subscribe while one of its three doors is shut: 8 of 10 did, beside none of 58 other applications. The likely cause is that it asks one address for the latest schema, and only once.
A cut-off broker that is reached directly answers from its mirror, and there none of 76 failed. So a shut door could answer that question, and hang up at any other. That is not built.
