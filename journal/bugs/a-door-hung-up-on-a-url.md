# A door hung up on a URL

**How it showed.** ClickHouse's table engine `Pulsar` timed out against `standalone`, and nothing said why.

**Cause.** It names its lane by the whole URL that the lookup gave, where other clients write `host:port`. The door took that for a lane that had died, to which it answers by hanging up.

**Fix.** The door takes Pulsar's two schemes off, and answers any other URL with an error. ClickHouse's commands were replayed, but ClickHouse itself has not been run again.

**Test.** `a_lane_may_be_named_by_its_url_and_any_other_url_gets_an_error`.
