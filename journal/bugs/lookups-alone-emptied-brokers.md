# A caller that only looked topics up piled all shards on one broker

**Symptom.** One topic was busy, and a monitor kept a connection and looked the others up. Within 25 s both quiet brokers of three had stood aside, and their idle consumers had been moved.
Any token with a right in one namespace was enough, and the rests grew to an hour.

**Cause.** It came with [the rule for brokers that clients cannot reach](unreachable-broker-attracted-shards.md). A lookup that no attach follows is what a barred client does too,
a client that was attached but idle did not count, and nothing limited how many brokers believed it.

**Fix.** A broker in doubt pings the clients that have a producer or a consumer on it, and one pong ends the doubt. So does a lookup that has followed a redirect, as each of Go's does.
A broker that can reach its own address stands aside only while half of all brokers go on taking shards, and returns at once when that ends.

**Cost.** Under such a caller, idle connections are pinged every five seconds. Up to half of the brokers, if they have no attached client at all, can still be made to rest, since no broker can tell a caller that
does not want to attach from one that cannot. While one rests, it takes up to ten seconds to return if all the others die. A firewall that bars the clients alone from more than half of the brokers is not cured.
Brokers that are stopping, or that stand aside for another reason, do not count towards the half that stays. So of three brokers a barred one may keep its shards while another is away. A broker that cannot dial its own address is
exempt from the half, since that is also what a mistyped address looks like. And a firewall that spares open connections is not noticed while one client that it spared answers pings.

**Test.** `lookups_alone_move_no_idle_client_and_no_broker_that_is_needed`, `a_broker_can_be_spared_only_while_half_of_all_take_shards`, `a_doubted_lane_pings_and_hears_only_the_clients_that_have_attached`,
`a_client_that_follows_a_redirect_has_arrived`, and the cases `hangs/monitor-beside-idle-clients` and `hangs/monitor-beside-no-clients`.
