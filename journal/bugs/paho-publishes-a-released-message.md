# Paho publishes a message that it has released

**Found by** the promise check, in its first run with devices and a rebuild of etcd.

**Symptom.** Every node was killed while a truck had five messages under way at QoS 2. Four of them were stored twice.

**Cause.** It is the client's: Paho 2.1.0 for Python. Before each try to reconnect, it marks a message that waits for its `PUBCOMP` as one whose `PUBREL` must be repeated.
If that try fails, the next one does not know this mark, and marks the message as never sent. Against a mock that withholds the `PUBCOMP`, the client
sends `PUBREL` if its first try succeeds, and `PUBLISH` if one has failed. The run's MQTT packets were not recorded, but its brokers were down for three of the client's tries.

**No fix is possible.** After a `PUBREL`, MQTT has a broker take a `PUBLISH` under that packet ID for a new message. To drop it for its equal bytes would lose a device's repeated reading.

**Test.** The promise check's trucks restore the mark before each try (`keep_releases`), so `device-publishes` excuses no double.
