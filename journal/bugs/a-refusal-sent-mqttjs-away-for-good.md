# A starting broker sent MQTT.js away for good

**Symptom.** After five restarts of a broker, 7 to 10 of 200 devices on MQTT.js never came back.

**Found by** a model tester.

**Cause.** A device that called in the broker's first moments got a `CONNACK` with "Server unavailable". By default MQTT.js calls again after a close, but not after a refusal.

**Fix.** No `CONNACK` says "unavailable" or "busy" any more. Such a connection is closed unanswered, in the one function that refuses, and two places that did so by themselves no longer need to.

**Cost.** Only the broker's log says why.

**Test.** `no_device_is_admitted_until_the_broker_has_the_time`.
