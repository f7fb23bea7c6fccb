import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.pulsar.client.api.*;

/**
 * What the feature scenarios share. Their messages are numbers.
 *
 * <p>To show that something is <em>not</em> delivered, a scenario never waits: it publishes a later
 * message, and checks that this one comes next.
 */
abstract class Scenarios {
    final PulsarClient client;

    Scenarios(PulsarClient client) {
        this.client = client;
    }

    static String freshTopic() {
        return "persistent://public/default/" + UUID.randomUUID();
    }

    ProducerBuilder<byte[]> producer(String topic) {
        return client.newProducer().topic(topic).enableBatching(false).sendTimeout(0, TimeUnit.SECONDS);
    }

    /** Sends a batch when it has {@code size} messages or is flushed, never because time has passed. */
    ProducerBuilder<byte[]> batchingProducer(String topic, int size) {
        return producer(topic).enableBatching(true).batchingMaxMessages(size).batchingMaxPublishDelay(1, TimeUnit.HOURS);
    }

    /** Starts at the earliest message, and gets a receipt for each ack. */
    ConsumerBuilder<byte[]> consumer(String topic, SubscriptionType type) {
        return client.newConsumer()
                .topic(topic)
                .subscriptionName("billing")
                .subscriptionType(type)
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest)
                .isAckReceiptEnabled(true)
                .acknowledgmentGroupTime(0, TimeUnit.SECONDS);
    }

    ReaderBuilder<byte[]> reader(String topic, MessageId start) {
        return client.newReader().topic(topic).startMessageId(start);
    }

    static List<Integer> range(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    static byte[] payload(int number) {
        return Integer.toString(number).getBytes(StandardCharsets.UTF_8);
    }

    static int number(Message<byte[]> message) {
        return Integer.parseInt(new String(message.getData(), StandardCharsets.UTF_8));
    }

    static List<Integer> numbers(List<Message<byte[]>> messages) {
        return messages.stream().map(Scenarios::number).toList();
    }

    /** Publishes the numbers without waiting in between, and returns their IDs. */
    static List<MessageId> publish(Producer<byte[]> producer, List<Integer> numbers) throws Exception {
        List<CompletableFuture<MessageId>> receipts = numbers.stream().map(n -> producer.sendAsync(payload(n))).toList();
        Check.await(producer.flushAsync());
        return receipts.stream().map(CompletableFuture::join).toList();
    }

    List<MessageId> publish(String topic, List<Integer> numbers) throws Exception {
        try (var producer = producer(topic).create()) {
            return publish(producer, numbers);
        }
    }

    static List<Message<byte[]>> receive(Consumer<byte[]> consumer, int count) throws Exception {
        return take(count, () -> consumer.receive(Check.PATIENCE_SECONDS, TimeUnit.SECONDS));
    }

    static List<Message<byte[]>> read(Reader<byte[]> reader, int count) throws Exception {
        return take(count, () -> reader.readNext(Check.PATIENCE_SECONDS, TimeUnit.SECONDS));
    }

    private static List<Message<byte[]>> take(int count, Callable<Message<byte[]>> next) throws Exception {
        var messages = new ArrayList<Message<byte[]>>();
        while (messages.size() < count) {
            Message<byte[]> message = next.call();
            Check.that(message != null, "only " + messages.size() + " of " + count + " messages came");
            messages.add(message);
        }
        return messages;
    }

    /** Checks that these numbers come next, in this order. */
    static List<Message<byte[]>> expect(Consumer<byte[]> consumer, List<Integer> numbers) throws Exception {
        var messages = receive(consumer, numbers.size());
        Check.equal(numbers, numbers(messages));
        return messages;
    }

    static List<Message<byte[]>> expect(Reader<byte[]> reader, List<Integer> numbers) throws Exception {
        var messages = read(reader, numbers.size());
        Check.equal(numbers, numbers(messages));
        return messages;
    }

    /** Checks that a new consumer is given exactly these numbers. */
    void expectUnacked(String topic, List<Integer> numbers) throws Exception {
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            publish(topic, List.of(-1));
            expect(consumer, numbers);
            consumer.acknowledge(expect(consumer, List.of(-1)).get(0));
        }
    }
}
