# Devices kept a broker that no client reached from standing aside

**Symptom.** A firewall kept clients from one broker for 45 s. Its producers stalled throughout, where 15 s are promised.

**Found by** the promise check's `known-network`, seed 194498, at `c85e633d`. That scenario had never run with devices.

**Cause.** Other brokers went on passing it what callers had published over HTTP. They do so as Pulsar clients, and the lane took each request for a client's arrival. So it took the close and the pong of its own MQTT attachments.

**Fix.** Only the Pulsar protocol notes an arrival, and not on a broker's connection.

**Cost.** A broker that serves only devices now counts as idle, so a monitor that only looks up can make it stand aside.

**Test.** `what_a_broker_passes_on_for_a_device_is_no_arrival`.
