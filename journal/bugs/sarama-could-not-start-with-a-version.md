# Sarama could not start with a recent version in its settings

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** Sarama 1.45.2 with `Config.Version` at 2.4 or later ran out of brokers to talk to.

**Cause.** That release takes the versions of its requests from the setting, and not from the broker's list. It sent versions whose headers have tagged fields, and the broker closed the connection.

**Fix.** The broker reads such headers, and serves the later versions of Metadata, OffsetFetch, InitProducerId and ListGroups that add nothing. It does not list them, so other clients speak as before.

**What is left.** Version 4 of ListGroups filters by state, and is not served.

**Cost.** None.

**Test.** `a_client_that_does_not_ask_for_versions_is_served_in_later_ones`.
