# A broker that no client reached kept its shards, if it was looked up seldom

**Symptom.** A barred broker did not stand aside while its only client looked it up less than once a minute. A stock client does that once it backs off for 60 s and its calls time out.

**Found by** the simulator, in seed 1413200054855 at `dbfafe4d`.

**Cause.** It takes two lookups without an arrival, and the first was forgotten after a minute.

**Fix.** Only a client that arrives ends the count. To have peers dial the broker was rejected: they stand behind the same firewall, or cannot reach a translated address at all.

**Cost.** A monitor that only looks topics up, however seldom, can make a broker without any client stand aside. One lookup alone still moves nothing: every stock client looks up again before it calls again.

**Test.** `a_broker_stands_aside_however_seldom_its_barred_client_looks_it_up`.

## Two lookups were not always enough

A broker looks once a second, and stands aside at the seventh look that finds a client missing. A lookup is reported for 3 s, and so shows in three looks or in four. Two that both showed in three came to six, and the broker then waited for a third lookup.
A lookup that has shown in three now counts as four. `two_lookups_are_enough_however_they_fall_among_the_looks_and_one_is_not` is the test.
