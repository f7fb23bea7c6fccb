"""Devices on Paho's Python client."""

import queue
import sys
import threading
import time
from pathlib import Path

from harness import PROGRAMS, require

sys.path += map(str, Path(PROGRAMS.parent, "tools/mqtt/lib").glob("*/site-packages"))
from paho.mqtt import client as paho
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

MQTT_PORT = 1883
PATIENCE = 60


def properties(packet, **values):
    made = Properties(getattr(PacketTypes, packet))
    for name, value in values.items():
        setattr(made, name, value)
    return made


class Truck:
    """It keeps its session, and comes back to the same port by itself."""

    def __init__(self, name, port=MQTT_PORT, version=5, user=None, token=None, authority=None, will=None, keep_alive=30, will_delay=None, is_clean=False, host="127.0.0.1",
                 transport="tcp"):
        options = {"protocol": paho.MQTTv5} if version == 5 else {"clean_session": False}
        self.client = client = paho.Client(paho.CallbackAPIVersion.VERSION2, name, transport=transport, **options)
        self.connacks, self.subacks, self.messages, self.ends = (queue.Queue() for _ in range(4))
        self.acks, self.acked = [], threading.Condition()
        self.sent = 0
        client.on_connect = lambda _client, _data, flags, code, _more: self.connacks.put((code.value, flags.session_present))
        client.on_disconnect = lambda _client, _data, _flags, code, _more: self.ends.put(code.value)
        client.on_subscribe = lambda _client, _data, _id, codes, _more: self.subacks.put(codes[0].value)
        client.on_message = lambda _client, _data, message: self.messages.put(message)
        client.on_publish = self._on_ack
        client.reconnect_delay_set(1, 1)
        if user:
            client.username_pw_set(user, token)
        if authority:
            client.tls_set(authority)
        if will:
            client.will_set(*will, qos=2, properties=properties("WILLMESSAGE", WillDelayInterval=will_delay) if will_delay else None)
        kept = {"clean_start": is_clean, "properties": properties("CONNECT", SessionExpiryInterval=3600)} if version == 5 else {}
        client.connect(host, port, keep_alive, **kept)
        client.loop_start()
        self.code, self.had_session = self.connacks.get(timeout=PATIENCE)

    def _on_ack(self, _client, _data, _id, code, _more):
        with self.acked:
            self.acks.append((time.monotonic(), code.value))
            self.acked.notify_all()

    def publish(self, name, payload, qos, **options):
        self.client.publish(name, payload, qos, **options)
        self.sent += 1

    def settle(self):
        """Waits for every acknowledgement, and returns the last one's code."""
        with self.acked:
            require(self.acked.wait_for(lambda: len(self.acks) >= self.sent, PATIENCE), "a publish is not acknowledged")
            return self.acks[-1][1]

    def subscribe(self, pattern, qos=2):
        self.client.subscribe(pattern, qos)
        return self.subacks.get(timeout=PATIENCE)

    def until(self, last):
        """The messages that come before the one with this payload."""
        found = []
        while (message := self.messages.get(timeout=PATIENCE)).payload != last:
            found.append(message)
        return found

    def leave(self):
        self.client.disconnect()
        self.client.loop_stop()
