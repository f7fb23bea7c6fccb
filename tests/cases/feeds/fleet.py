"""The feed that these cases use."""

import pulsar
from members import stock_client

FEED = "persistent://freight/eu/vehicle-*"
ROUTE = "feeds/freight/eu/vehicle-*"
TOPICS = "persistent/freight/eu"
EARLIEST = {"initial_position": pulsar.InitialPosition.Earliest}


def begin(cluster):
    cluster.up()
    cluster.must("PUT", "tenants/freight", {})
    cluster.must("PUT", "namespaces/freight/eu")
    return stock_client(cluster.url)


def producer(client, topic, **options):
    return client.create_producer(f"freight/eu/{topic}", producer_name="gps", send_timeout_millis=0, **options)


def take(consumer, count):
    return [consumer.receive(60_000) for _ in range(count)]


def verdict(met):
    return all(met.values()), f"of {len(met)} expectations, these do not hold: {[what for what in met if not met[what]]}"
