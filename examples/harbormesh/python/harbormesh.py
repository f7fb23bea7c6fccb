"""harbormesh.py trucks|billing|routing SERVICE_URL"""

import os
import sys
import time

import pulsar

NAMESPACE = "persistent://harbormesh/eu"
TRUCKS = [f"truck-{number}" for number in range(8)]
SCANS_EACH = 250


def producer(client: pulsar.Client, topic: str, name: str | None = None) -> pulsar.Producer:
    # Without a send timeout, the client resends through any outage until the message is stored.
    return client.create_producer(f"{NAMESPACE}/{topic}", producer_name=name, send_timeout_millis=0)


def trucks(client: pulsar.Client) -> None:
    producers = {truck: producer(client, truck) for truck in TRUCKS}
    positions = producer(client, "positions")
    for number in range(1, SCANS_EACH + 1):
        for truck, scans in producers.items():
            scans.send(f"{truck} {number}".encode())
            positions.send(f"stop-{number}".encode(), partition_key=truck)
        time.sleep(0.02)


def billing(client: pulsar.Client) -> None:
    # Sequence IDs must rise under each name, so each truck's invoices have a name of their own.
    invoices = {truck: producer(client, "invoices", f"billing-{truck}") for truck in TRUCKS}
    scans = client.subscribe(
        f"{NAMESPACE}/truck-*",
        "billing",
        consumer_type=pulsar.ConsumerType.Failover,
        initial_position=pulsar.InitialPosition.Earliest,
    )
    while True:
        scan = scans.receive()
        truck, number = scan.producer_name().split("/")[0], scan.data().split()[1]
        invoices[truck].send(scan.data(), sequence_id=int(number))
        scans.acknowledge(scan)


def routing(client: pulsar.Client) -> None:
    # For thousands of trucks, use a reader instead: see docs/develop/python.md.
    positions = client.create_table_view(f"{NAMESPACE}/positions")
    positions.for_each(lambda truck, position: print(truck, position.decode()))


if __name__ == "__main__":
    role, url = sys.argv[1:]
    quiet = pulsar.FileLogger(pulsar.LoggerLevel.Error, os.devnull)  # It would log each try at the dead broker.
    client = pulsar.Client(url, connection_timeout_ms=1000, logger=quiet)
    {"trucks": trucks, "billing": billing, "routing": routing}[role](client)
    client.close()
