import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.api.*;

/** Over twice as many delayed messages as the brokers keep track of. The harness kills every broker between the two methods. */
final class ManyDelays extends Scenarios {
    private static final int LATE = 300_000, SOON = 3_000, SOON_MILLIS = 3_000;
    private final String topic = freshTopic();

    ManyDelays(PulsarClient client) {
        super(client);
    }

    void before() throws Exception {
        try (var consumer = consumer(topic, SubscriptionType.Shared).subscribe();
                var producer = producer(topic).maxPendingMessages(5_000).blockIfQueueFull(true).create()) {
            for (int number = 0; number < LATE; number++) {
                producer.newMessage().deliverAfter(1, TimeUnit.DAYS).value(payload(-1)).sendAsync();
            }
            expectNewMessages(producer, consumer, 0);
            for (int number = 0; number < SOON; number++) {
                long due = System.currentTimeMillis() + number * 7_919L % SOON_MILLIS;
                producer.newMessage().deliverAt(due).eventTime(due).value(payload(number)).sendAsync();
            }
            producer.flush();
        }
    }

    void after() throws Exception {
        try (var consumer = consumer(topic, SubscriptionType.Shared).subscribe(); var producer = producer(topic).create()) {
            var soon = new TreeSet<Integer>();
            while (soon.size() < SOON) {
                var message = receive(consumer, 1).get(0);
                Check.that(number(message) >= 0 && message.getEventTime() <= System.currentTimeMillis(), "a message came early");
                soon.add(number(message));
                consumer.acknowledgeAsync(message);
            }
            expectNewMessages(producer, consumer, 2);
        }
    }

    private static void expectNewMessages(Producer<byte[]> producer, Consumer<byte[]> consumer, int first) throws Exception {
        producer.send(payload(first));
        consumer.acknowledge(expect(consumer, List.of(first)).get(0));
        long due = System.currentTimeMillis() + 500;
        producer.newMessage().deliverAt(due).value(payload(first + 1)).send();
        consumer.acknowledge(expect(consumer, List.of(first + 1)).get(0));
        Check.that(System.currentTimeMillis() >= due, "a delayed message came early");
    }
}
