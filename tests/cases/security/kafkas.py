"""Cases about what the token of one of Kafka's clients allows."""

import contextlib

from librdkafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition, confluent_kafka
from secured import Cluster

PATIENCE = 60


def kafka_tokens(_folder):
    """Over TLS, a token reaches only its own topics and groups, in the namespace that the user name gives."""
    with Cluster() as cluster:

        def settings(token, **more):
            login = {"sasl.mechanism": "PLAIN", "sasl.username": "freight/eu", "sasl.password": token}
            tls = {"security.protocol": "SASL_SSL", "ssl.ca.location": cluster.authority}
            return {"bootstrap.servers": f"127.0.0.1:{cluster.ports[0]}", **tls, **login, **more}

        def code_of(action):
            try:
                action()
            except KafkaException as error:
                return error.args[0].code()

        def send(options, topic):
            """The first error that the producer hears of, or None if the record is stored."""
            heard = []
            producer = Producer({**options, "error_cb": heard.append})
            producer.produce(topic, "scan", on_delivery=lambda error, _: heard.append(error))
            for _ in range(10 * PATIENCE):
                producer.poll(0.1)
                if heard:
                    return heard[0] and heard[0].code()
            return "no answer"

        def fetch(token):
            with contextlib.closing(Consumer(settings(token, **{"group.id": "unused", "enable.auto.commit": False}))) as consumer:
                consumer.assign([TopicPartition("scans", 0, 0)])
                record = consumer.poll(PATIENCE)
                return record and (record.error().code() if record.error() else record.value())

        def commit(token, group="billing"):
            with contextlib.closing(Consumer(settings(token, **{"group.id": group}))) as consumer:
                return code_of(lambda: consumer.commit(offsets=[TopicPartition("scans", 0, 1)], asynchronous=False))

        def create(token):
            client = confluent_kafka.admin.AdminClient(settings(token))
            return code_of(lambda: client.create_topics([confluent_kafka.admin.NewTopic("made", 2)])["made"].result(PATIENCE))

        truck, billing, other, keeper = (
            cluster.token(subject, rights)
            for subject, rights in [("truck", "freight/eu/scans=produce"), ("billing", "freight/eu=consume"), ("other", "freight/eu=consume"), ("keeper", "freight/eu=admin")]
        )
        bearer = {**settings("", **{"sasl.mechanism": "OAUTHBEARER"}), "oauth_cb": lambda _: (truck, 4e9, "truck", {"namespace": "freight/eu"})}
        seen = {
            "its own topic": (send(settings(truck), "scans"), None),
            "the same by OAUTHBEARER": (send(bearer, "scans"), None),
            "another topic": (send(settings(truck), "invoices"), KafkaError.TOPIC_AUTHORIZATION_FAILED),
            "another namespace": (send(settings(truck, **{"sasl.username": "public/default"}), "scans"), KafkaError._AUTHENTICATION),
            "its topic's namesake there": (send(settings(cluster.token("van", "freight/eu/scans=produce", "public/default/other=produce"), **{"sasl.username": "public/default"}), "scans"), KafkaError.TOPIC_AUTHORIZATION_FAILED),
            "a reader's send": (send(settings(billing), "scans"), KafkaError.TOPIC_AUTHORIZATION_FAILED),
            "a forged token": (send(settings(truck[:-4] + "AAAA"), "scans"), KafkaError._AUTHENTICATION),
            "a reader's fetch": (fetch(billing), b"scan"),
            "a writer's fetch": (fetch(cluster.token("van", "freight/eu/scans=produce", "freight/eu/orders=consume")), KafkaError.TOPIC_AUTHORIZATION_FAILED),
            "a new group": (commit(billing), None),
            "another's group": (commit(other), KafkaError.GROUP_AUTHORIZATION_FAILED),
            "an admin's commit": (commit(keeper), None),
            "a stranger in a prepared group": ((commit(keeper, "audit"), commit(cluster.token("van", "freight/eu/orders=consume"), "audit")), (None, KafkaError.GROUP_AUTHORIZATION_FAILED)),
            "its application": (commit(other, "audit"), None),
            "a latecomer": (commit(billing, "audit"), KafkaError.GROUP_AUTHORIZATION_FAILED),
            "a reader's new topic": (create(billing), KafkaError.TOPIC_AUTHORIZATION_FAILED),
            "an admin's": (create(keeper), None),
        }
        wrong = {name: pair for name, pair in seen.items() if pair[0] != pair[1]}
        return not wrong, str(wrong or f"all {len(seen)} are judged rightly")
