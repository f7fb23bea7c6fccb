# A device's deliveries began without the right, too early, or never

**Symptom.** A device that had lost `consume` got all its orders after an `UNSUBSCRIBE`. One that got the right back stayed deaf. And 12 of 100 returns began with a `PUBREL`, at which Mosquitto's client exits.

**Found by** an independent test of clients.

**Cause.** Deliveries were begun in two places. One judged the right once, before the `CONNACK`. The other followed any change of filters, and judged nothing.

**Fix.** Only `Links::begin_runs` begins them. It judges the right, and is called after the `CONNACK` and at each check of the token.

**Test.** The cases `security/consume-is-revoked-and-granted` and `devices/connack-comes-first`.
