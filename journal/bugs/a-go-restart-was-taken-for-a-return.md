# A Go application that had restarted was given its last run's place

**How it showed.** An application chose both of its reader's names, ended without closing it, and ran again. At the latest message it read what had been
published in between, and after a seek it skipped. [Saving readers' places](reader-loses-its-place.md) had caused this.

**Cause.** A reader was taken to be returning if its request id had risen. Go counts requests from one in every run, so one more lookup was enough.

**What failed.** A reader's first ack replaced its saved start, since a reader that has taken a message never names that again. That left every run which had
taken none. Nor can a broker test a newcomer by refusing it, since that ends a first subscribe.

**Fix.** If the answer to a subscribe carries a consumer's statistics, Go's client takes the name in them for its own, and gives it when it subscribes again. Nothing
that the application can ask for changes. So the broker appends `#ledgerline-returning` to a reader's name, and removes it again from what it is sent. A reader without this *mark* is new.
One whose client has drawn its names needs none. The replaced start is gone, and so is the attach that was let in only to be sent away.

**Cost.** The answer has a second field, which Pulsar's brokers do not send. Releases 0.15 to 0.21 read it. If a later one did not, its readers under chosen names would lose
their places before their first message, as they do with Pulsar; `topics/go-named-reader-at-latest` would show that. Each attach of a Go reader takes one commit less.

**Tests.** `a_go_application_that_restarts_before_its_first_message_starts_where_it_asks`, `gos_reader_with_chosen_names_keeps_its_place_before_its_first_message`, and the cases
`topics/go-reader-restarts` and `topics/go-idle-reader-restarts`.
