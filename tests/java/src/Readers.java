import java.util.List;
import org.apache.pulsar.client.api.*;

final class Readers extends Scenarios {
    Readers(PulsarClient client) {
        super(client);
    }

    void aReaderStartsWhereItAsks() throws Exception {
        String topic = freshTopic();
        List<MessageId> ids = publish(topic, range(0, 10));
        try (var earliest = reader(topic, MessageId.earliest).create();
                var after = reader(topic, ids.get(4)).create();
                var at = reader(topic, ids.get(4)).startMessageIdInclusive().create();
                var latest = reader(topic, MessageId.latest).create()) {
            publish(topic, List.of(10));
            expect(earliest, range(0, 11));
            expect(after, range(5, 11));
            expect(at, range(4, 11));
            expect(latest, List.of(10));
        }
    }

    void aReaderMayStartInsideABatch() throws Exception {
        String topic = freshTopic();
        try (var producer = batchingProducer(topic, 5).create();
                var reader = reader(topic, publish(producer, range(0, 15)).get(6)).create()) {
            expect(reader, range(7, 15));
        }
    }

    void aReaderKnowsWhetherMoreIsThere() throws Exception {
        String topic = freshTopic();
        try (var reader = reader(topic, MessageId.earliest).create(); var producer = batchingProducer(topic, 3).create()) {
            Check.that(!reader.hasMessageAvailable(), "an empty topic offers a message");
            publish(producer, range(0, 5));
            for (int number : range(0, 5)) {
                Check.that(reader.hasMessageAvailable(), number + " is not offered");
                expect(reader, List.of(number));
            }
            Check.that(!reader.hasMessageAvailable(), "a message is offered past the end");
        }
    }

    void theLastMessageIdNamesTheLastOfItsBatch() throws Exception {
        String topic = freshTopic();
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe();
                var producer = batchingProducer(topic, 4).create()) {
            Check.equal(-1L, ((MessageIdAdv) consumer.getLastMessageIds().get(0)).getEntryId());
            MessageId last = publish(producer, range(0, 7)).get(6);
            Check.equal(0, last.compareTo(consumer.getLastMessageIds().get(0)));
        }
    }

    void seekingByIdUndoesAcksOrSkipsAhead() throws Exception {
        String topic = freshTopic();
        List<MessageId> ids = publish(topic, range(0, 10));
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).startMessageIdInclusive().subscribe()) {
            consumer.acknowledgeCumulative(expect(consumer, range(0, 10)).get(9));
            consumer.seek(ids.get(3));
            expect(consumer, range(3, 10));
            consumer.seek(MessageId.earliest);
            expect(consumer, range(0, 10));
            consumer.seek(ids.get(8));
        }
        expectUnacked(topic, range(8, 10));
    }

    void seekingByTimeFindsTheFirstMessageAtOrAfterIt() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 50));
        long between = System.currentTimeMillis() + 1;
        Check.eventually("the clock has moved on", () -> System.currentTimeMillis() > between);
        publish(topic, range(50, 80));
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe();
                var reader = reader(topic, MessageId.latest).create()) {
            consumer.seek(between);
            expect(consumer, range(50, 80));
            reader.seek(between);
            expect(reader, range(50, 80));
            reader.seek(1);
            expect(reader, range(0, 80));
        }
    }

    void seekingPastTheEndWaitsForWhatComesNext() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 5));
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            consumer.seek(System.currentTimeMillis() + 3_600_000);
        }
        expectUnacked(topic, List.of());
    }
}
