# A subscribe that came late took its own reader's place

**How it showed.** In a simulation with four readers on each topic, a Go reader of the latest skipped messages. It had given up a connection with a subscribe on its way, and had attached on another. It was away again when the old subscribe arrived.

**Cause.** A [place](reader-loses-its-place.md) was given only to a request with a higher ID than the last, which tells a reader that returns from an application that has restarted. So the late subscribe counted as a new
reader's, and replaced the place with the end of the topic.

**Fix.** The request's ID no longer matters if the reader has a name that its client has drawn, or Go's mark. Neither can belong to a restarted application. Java's IDs begin at a random number, so one that is a little lower counts too.

**What remains.** Python and C++ count their requests from zero. If their reader has a chosen subscription name, its late subscribe has the very bytes of a restarted application's first one, which must start at
the end. So no broker can serve both, as `known_issue_a_late_subscribe_costs_pythons_reader_with_a_chosen_name_nothing` shows.

**Cost.** None.

**Test.** `a_subscribe_that_a_later_one_has_overtaken_costs_no_reader_its_place`.
