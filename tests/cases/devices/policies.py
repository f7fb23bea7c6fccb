"""Cases about the one producer that all of a topic's devices share."""

import itertools

import pulsar
from depot import fleet
from fencing import call, packet, text
from harness import CONTROL, require, wait_until
from trucks import PATIENCE, Truck


def is_taken(name):
    with call("broker-0", name, True) as link, link.makefile("rb") as stream:
        link.sendall(packet(0x32, text("gps") + b"\0\1here"))
        return stream.read(8)[4:5] == b"\x40"


def schema_is_enforced_later(folder):
    """Devices keep a topic busy while an operator enforces its schema. New ones are soon refused."""
    with fleet(folder, brokers=1) as (cluster, client):
        client.subscribe("mqtt", "service", schema=pulsar.schema.StringSchema())
        require(CONTROL or is_taken("first"), "the first device is refused")
        cluster.must("POST", "namespaces/public/default/schemaValidationEnforced", True)
        numbers = itertools.count()
        is_refused = wait_until(lambda: not is_taken(f"truck{next(numbers)}"), PATIENCE)
        return is_refused, f"new devices are refused: {is_refused}"


def subscriber_makes_the_topic(folder):
    """A device that only subscribes keeps no exclusive producer out."""
    with fleet(folder, brokers=1) as (_, client):
        if not CONTROL:
            Truck("truck").subscribe("orders")
        try:
            client.create_producer("mqtt", access_mode=pulsar.ProducerAccessMode.Exclusive)
        except pulsar.PulsarException as error:
            return False, f"the service is refused with {error!r}"
        return True, "the service has the topic to itself"


ALL = [schema_is_enforced_later, subscriber_makes_the_topic]
