# A Go application that had restarted was given its last run's place

**How it showed.** An application chose both of its reader's names, ended without closing it, and ran again. At the latest message it read what had been
published in between, and after a seek it skipped. [Saving readers' places](reader-loses-its-place.md) had caused this.

**Cause.** A reader was taken to be returning if its request id had risen. Go counts requests from one in every run, so one more lookup was enough.

**What failed.** A reader's first ack replaced its saved start, since a reader that has taken a message never names that again. That left every run which had
taken none. Nor can a broker test a newcomer by refusing it, since that ends a first subscribe.

**Fix.** If the answer to a subscribe carries a consumer's statistics, Go's client takes the name in them for its own, and gives it when it subscribes again. Nothing
that the application can ask for changes. So the broker appends `#ledgerline-returning` to a reader's name, and removes it again from what it is sent. A reader without this *mark* is new.
The replaced start is gone, and so is the attach that was let in only to be sent away.

At first a reader whose names looked drawn got no mark. But the client draws five small letters, and so "audit" on the subscription "reader-audit" passed for that. Its next run was refused once, and the run after
that was not sent the message at which it began, [as if it had taken it](go-reader-repeated-its-last-message.md). Every reader of Go's is now marked.

**Cost.** The answer has a second field, which Pulsar's brokers do not send. Releases 0.15 to 0.21 read it. If a later one did not, its readers would lose
their places before their first message, and drop an entry at a reconnection, as they do with Pulsar; `topics/go-named-reader-at-latest` would show that. Each attach of a Go reader takes one commit less.

**Tests.** `a_go_application_that_restarts_before_its_first_message_starts_where_it_asks`, `gos_reader_with_chosen_names_keeps_its_place_before_its_first_message`, `a_go_application_whose_names_look_drawn_gets_the_message_at_which_it_restarts`, and the cases
`topics/go-reader-restarts`, `topics/go-reader-restarts-under-plain-names` and `topics/go-idle-reader-restarts`.
