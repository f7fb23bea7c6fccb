"""What the cases about devices share: a cluster, and a service that reads what they publish."""

import contextlib
import json
from collections import defaultdict

import pulsar
from firewall import Firewall
from harness import CONTROL, http, require
from members import Cluster, stock_client
from trucks import MQTT_PORT, PATIENCE


@contextlib.contextmanager
def fleet(folder, brokers, levels=0, has_firewall=False, balance="false", settings=()):
    shape = {"meta": 1, "storage": 3, "brokers": brokers, "shards": 16, "mqtt-port": MQTT_PORT}
    # The firewall knows only the port of the first thread.
    with Cluster(folder, f"broker:threads={1 if has_firewall else 2}", f"broker:balance={balance}", *settings, **shape) as cluster, contextlib.ExitStack() as stack:
        if has_firewall:
            cluster.firewall = stack.enter_context(Firewall(cluster))
        cluster.up()
        if levels:
            cluster.must("POST", "namespaces/public/default/mqttLevels", levels)
            restart(cluster, "broker")
        yield cluster, stock_client(cluster.url)


def restart(cluster, *which):
    if not CONTROL:
        cluster.kill(*which)
        cluster.up()


def port_of(broker):
    return MQTT_PORT + int(broker.removeprefix("broker-"))


def owner_of(cluster, topic):
    status, text = http(cluster.nodes["broker-0"]["ready_url"].replace("/ready", f"/lookup/v2/topic/persistent/{topic}"), timeout=PATIENCE)
    require(status == 200, f"the lookup of {topic} answers {status} {text}")
    port = int(json.loads(text)["brokerUrl"].rpartition(":")[2])
    # The manifest lists only the port of the first thread.
    return next(name for name in cluster.names("broker") if {port, port - 1} & set(cluster.nodes[name]["ports"]))


class Service:
    """Reads a topic, and keeps each key's payloads. A message that is delivered again counts once, by its ID."""

    def __init__(self, client, topic="mqtt"):
        self.client, self.topic, self.by_key, self.seen = client, topic, defaultdict(list), set()
        self.consumer = client.subscribe(topic, "service", initial_position=pulsar.InitialPosition.Earliest)

    def read_until(self, condition):
        while not condition():
            message = self.consumer.receive(PATIENCE * 1000)
            if (place := (message.message_id().ledger_id(), message.message_id().entry_id())) not in self.seen:
                self.seen.add(place)
                self.by_key[message.partition_key()].append(message.data().decode())
                self.last = message

    def read_all(self):
        self.client.create_producer(self.topic).send(b"", partition_key="end")
        self.read_until(lambda: "end" in self.by_key)
        del self.by_key["end"]
        return self.by_key
