# A producer was forgotten while it asked for a name that was held

**Symptom.** Seed 34290700000136 of the simulator stored a send twice, at `3ebacfa` and at `ccdd703d` alike. Producers were remembered for one second in that run. A producer lost its
connection, asked to attach again a third of a second after its oldest unanswered send was stored, and waited a second and a half for the broker to give up the old connection. All its resends were then stored again.
The simulator excused those by their age, but not [the one message behind them](late-resends-looked-like-twins.md), which was doubled at the next move.

With the default settings, the same happened to a producer that was told for six to twelve hours that a namesake held its name.

**Cause.** Promise 6 lets a broker forget only a producer that has not tried to return. But an attempt kept fingerprints only while nobody held the name, and only for two minutes.

**Fix.** An attach that is refused, or that waits, now marks its name. The next expiry, which comes once in six hours, takes the mark and leaves the fingerprints. Giving the name out takes the mark too, so
a program that attaches and crashes again and again still leaves nothing behind for ever.

**Cost.** While a standby keeps asking for a name, the fingerprints that its crashed holders have left stay, at 16 bytes for each unread receipt. They are charged to the namespace as before.

**A second fix.** The mark is not saved, so an expiry that fell between a takeover, or another producer's attach under that name, and the waiting producer's next attempt still forgot it. Now a request for a name that another
holds also makes the topic's next expiry take no fingerprints. No attach undoes that, and snapshots already say what is to expire next, so no format changes. The attempts below failed for want of a bound, so this has one of its own: it
applies only while the topic's names take at most 256 KiB, which is 16,000 fingerprints, and its namespace less than half of its share. Such a topic can keep that much for as long as one of its names is contested.

**A third fix** replaces the second. All that a waiting producer may resend was stored before it first asked. So the topic notes where its entries ended then, and spares the fingerprints before that for as long as some name is contested in each period.
Later ones expire as ever, so what is kept does not grow, whatever its size. Within the bound above, each request moves that place on. Snapshots have a new record for it.

**What remains.** For a producer that begins to wait while the topic is beyond that bound and contested already, or if the producer is refused for another reason while nobody holds its name, only the mark protects it. Stock clients try at least once a minute, the expiry must fall
into that minute, and the fingerprints must be six hours old by then.

**Attempts that failed.** Before the second fix, we built and ran four rules. Each mended some of what remained, and each kept a fingerprint through two days of a load under which it now expires. A name's history would then grow until its namespace's producers had to wait.

| Rule | What it mended | When fingerprints no longer expired |
|---|---|---|
| An attach does not clear the mark. | Both cases. | A lone producer reconnects once an hour. |
| The same, but only a request for a name that is held sets the mark. | The namesake's attach. | A lone producer reconnects once an hour, and is refused once because its old connection is still there. |
| Only such a request in the last two minutes before an expiry sets a mark that an attach does not clear. | The namesake's attach, for a producer that asks every minute. | A lone producer reconnects in that way every minute. |
| A takeover marks every name. | The takeover. | The topic moves once an hour. |

The first and the last also fail `what_nobody_comes_back_for_goes_after_six_hours_however_often_its_shard_moves`. The third comes closest, since one expiry without such a request frees everything. But it leaves the takeover open, and
takes the bound from a producer on a bad link that shares its name with nobody. The common trouble is that a refused producer may return on another connection, so the broker cannot tell whether the one that gets the name is the one that asked.

**Tests.** `a_producer_that_keeps_asking_for_a_name_which_another_holds_is_not_forgotten_meanwhile` and `a_producer_that_waits_for_its_old_connection_to_end_is_not_forgotten_meanwhile`.
For the second fix, `a_producer_that_keeps_asking_is_not_forgotten_when_its_namesake_attaches_again`, `a_producer_that_keeps_asking_is_not_forgotten_at_a_takeover` and
`a_producer_that_is_refused_once_at_each_return_cannot_gather_fingerprints_for_ever`. For the third, `a_producer_that_keeps_asking_is_not_forgotten_although_its_topic_has_many_fingerprints`.
