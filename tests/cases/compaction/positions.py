"""positions.py CASE SERVICE_URL ROUNDS. Python's part of the cases of compaction, and so C++'s."""

import contextlib
import os
import random
import sys
import threading
import time

import pulsar

TOPIC, TRUCKS, REPORTS_PER_ROUND = "positions", 3000, 4000
# The client logs to the standard output, which is for the case.
CASE = os.fdopen(os.dup(1), "w")
os.dup2(2, 1)
client = pulsar.Client(sys.argv[2], operation_timeout_seconds=120, logger=pulsar.ConsoleLogger(pulsar.LoggerLevel.Error))
dice, model, receipts = random.Random(1), {}, {}


def ask(action):
    print("DO", action, file=CASE, flush=True)
    input()


def end(verdict):
    print(verdict, file=CASE, flush=True)
    os._exit(0)


def persist(create, *arguments, **options):
    """An attach fails if its broker dies before it answers."""
    for _ in range(100):
        with contextlib.suppress(pulsar.PulsarException):
            return create(*arguments, **options)
        time.sleep(0.1)
    return create(*arguments, **options)


def numbers(place):
    return place.ledger_id(), place.entry_id(), place.batch_index()


def write(turn):
    """Each round has another compression, and ends with a deletion."""
    batches = turn % 3 < 2
    # The client cannot read an empty message that it has compressed by itself with zlib.
    compression = list(pulsar.CompressionType.__members__.values())[turn % 5 if batches else 0]
    options = {"batching_enabled": batches, "batching_max_messages": 300, "block_if_queue_full": True, "send_timeout_millis": 0}
    producer, answered = persist(client.create_producer, TOPIC, compression_type=compression, **options), []
    for count in range(REPORTS_PER_ROUND):
        truck, is_gone = f"truck-{dice.randrange(TRUCKS)}", dice.random() < 0.2 or count == REPORTS_PER_ROUND - 1
        model[truck] = position = b"" if is_gone else b"%d/%d" % (turn, count)
        producer.send_async(position, lambda _, place, sent=position: answered.append((sent, numbers(place))), partition_key=truck)
    while len(answered) < REPORTS_PER_ROUND:
        time.sleep(0.01)
    receipts.update(answered)


def apply(message, table):
    if not message.partition_key():
        end("BROKEN a message without a key came")
    if message.data() and receipts[message.data()] != numbers(message.message_id()):
        end(f"BROKEN {receipts[message.data()]} came as {numbers(message.message_id())}")
    table[message.partition_key()] = message.data()


def wrong_in(table):
    return [truck for truck, position in model.items() if (table.get(truck) or b"") != position]


def compare(who, table):
    if wrong := wrong_in(table):
        end(f"BROKEN {who} has {len(wrong)} trucks wrong: {wrong[0]} at {table.get(wrong[0])}, not {model[wrong[0]]}")


def follow(reader, table):
    while message := reader.read_next():
        table[message.partition_key()] = message.data()


def view(is_lasting=False):
    if sys.argv[1] == "views":
        return persist(client.create_table_view, TOPIC)
    reader, table = persist(client.create_reader, TOPIC, pulsar.MessageId.earliest, is_read_compacted=True), {}
    while reader.has_message_available():
        apply(reader.read_next(), table)
    if is_lasting:
        threading.Thread(target=follow, args=(reader, table), daemon=True).start()
    else:
        reader.close()
    return table


rounds, lasting = int(sys.argv[3]), view(is_lasting=True)
write(0)
ask("compact")
paused, read = persist(client.create_reader, TOPIC, pulsar.MessageId.earliest, receiver_queue_size=10, is_read_compacted=True), {}
for turn in range(1, rounds + 1):
    for _ in range(20):
        apply(paused.read_next(), read)
    write(turn)
    ask("round")
    # On a connection that breaks, the client says that there is no more to read.
    ask("calm")
    compare(f"a new view in round {turn}", view())
    ask("storm")
ask("calm")
while paused.has_message_available():
    apply(paused.read_next(), read)
compare("the paused reader", read)
deadline = time.monotonic() + 120
while wrong_in(lasting) and time.monotonic() < deadline:
    time.sleep(0.05)
compare("the lasting view", lasting)
end(f"ok all had the same {sum(map(bool, model.values()))} trucks after {rounds} rounds")
