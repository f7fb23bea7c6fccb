# A subscribe that came late took its own reader's place

**How it showed.** In a simulation with four readers on each topic, a Go reader of the latest skipped messages. It had given up a connection with a subscribe on its way, and had attached on another. It was away again when the old subscribe arrived.

**Cause.** A [place](reader-loses-its-place.md) was given only to a request with a higher ID than the last, which tells a reader that returns from an application that has restarted. So the late subscribe counted as a new
reader's, and replaced the place with the end of the topic.

**Fix.** The request's ID no longer matters if the reader has a name that its client has drawn, or Go's mark. Neither can belong to a restarted application. Java's IDs begin at a random number, so one that is a little lower counts too.

**What remains.** Python and C++ count their requests from zero. If their reader has a chosen subscription name, its late subscribe has the very bytes of a restarted application's first one, which must start at
the end. So no broker can serve both, as `known_issue_a_late_subscribe_costs_pythons_reader_with_a_chosen_name_nothing` shows.

**An attempt that was undone.** The bytes are the same, but the times are not: a late subscribe comes on a connection that is older than the reader's last, and a restarted application's on a newer one. So a subscribe on an
older connection to the same owner was given the place, whatever its request's ID. The late subscribe then cost nothing. But a standby that had connected earlier, and opened its reader of the latest when the first process had died,
got everything that the first had read since it attached. That standby's connection and subscribe are the late one's in bytes and in time, and its close may come as soon, so nothing is left to tell them apart.
A standby needs one crash, whereas the skip needs two broken connections and a subscribe that outlasts the first. `a_standby_of_pythons_that_reads_the_latest_gets_nothing_that_its_predecessor_has_read` failed under the attempt.

**Cost.** None.

**Test.** `a_subscribe_that_a_later_one_has_overtaken_costs_no_reader_its_place`.
