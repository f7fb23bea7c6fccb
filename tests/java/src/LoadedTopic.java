import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.pulsar.client.api.*;

/**
 * One topic of the load: an unbatched and a batched producer, and three subscriptions.
 *
 * <ul>
 *   <li>{@code ordered} is Failover, and must get every event in order.
 *   <li>{@code keyed} is Key_Shared between two consumers, and must get every event.
 *   <li>{@code billing} is Shared, and acks with receipts. It never acks an event again once it has the
 *       receipt, and never acks every tenth. So a forgotten ack and an invented one both show at the end.
 * </ul>
 */
final class LoadedTopic extends Scenarios {
    private static final int MOST_IN_FLIGHT = 40;

    final String name;
    private final int index;
    private final Load load;
    private final History history = new History();
    private final History.View ordered = history.new View(), keyed = history.new View(), billed = history.new View();
    private final Set<Event> ackSent = ConcurrentHashMap.newKeySet(), ackConfirmed = ConcurrentHashMap.newKeySet();
    private final List<Producer<byte[]>> producers = new ArrayList<>();
    private final List<Consumer<byte[]>> consumers = new ArrayList<>();
    private final AtomicInteger sent = new AtomicInteger();

    LoadedTopic(Load load, int index) {
        super(load.client);
        this.load = load;
        this.index = index;
        this.name = "persistent://public/default/load-" + index;
    }

    void attach() throws Exception {
        subscribe(withoutReceipts("ordered", SubscriptionType.Failover), (consumer, event, id) -> {
            ordered.addInOrder(event, id);
            consumer.acknowledgeCumulativeAsync(id);
        });
        for (int i = 0; i < 2; i++) {
            subscribe(withoutReceipts("keyed", SubscriptionType.Key_Shared), (consumer, event, id) -> {
                keyed.add(event, id);
                consumer.acknowledgeAsync(id);
            });
        }
        subscribe(consumer(name, SubscriptionType.Shared), this::bill);
        producers.add(producer(name).producerName("single").create());
        producers.add(batchingProducer(name, 4).batchingMaxPublishDelay(20, TimeUnit.MILLISECONDS).producerName("batched").create());
    }

    private ConsumerBuilder<byte[]> withoutReceipts(String subscription, SubscriptionType type) {
        return consumer(name, type).subscriptionName(subscription).isAckReceiptEnabled(false).acknowledgmentGroupTime(20, TimeUnit.MILLISECONDS);
    }

    private interface Listener {
        void on(Consumer<byte[]> consumer, Event event, MessageId id);
    }

    private void subscribe(ConsumerBuilder<byte[]> builder, Listener listener) throws Exception {
        builder.messageListener((consumer, message) ->
                load.watch(() -> listener.on(consumer, Event.of(index, message), message.getMessageId())));
        consumers.add(builder.subscribe());
    }

    private void bill(Consumer<byte[]> consumer, Event event, MessageId id) {
        if (event.sequence() % 10 != 0 && !ackConfirmed.contains(event)) {
            ackSent.add(event);
            consumer.acknowledgeAsync(id).thenRun(() -> ackConfirmed.add(event));
        }
        billed.add(event, id);
    }

    /** Publishes one event from each producer, unless too many are unanswered. */
    void tick() {
        if (sent.get() - history.published() >= MOST_IN_FLIGHT) {
            return;
        }
        int sequence = sent.getAndAdd(producers.size()) / producers.size();
        for (int producer = 0; producer < producers.size(); producer++) {
            var event = new Event(index, producer, sequence);
            send(event).whenComplete((id, failure) -> load.watch(() -> {
                Check.that(failure == null, event + " was refused: " + failure);
                history.published(event, id);
            }));
        }
    }

    /**
     * The client reads its connection twice to choose a checksum, and fails the send if the connection closes in between.
     * It does so before it has queued anything, and before {@code sendAsync} returns. So the event is sent again ahead of any later one.
     */
    private CompletableFuture<MessageId> send(Event event) {
        while (true) {
            var receipt = producers.get(event.producer()).newMessage().key("ship-" + event.producer()).value(event.payload()).sendAsync();
            if (!receipt.handle((id, failure) -> isTheChecksumRace(failure)).getNow(false)) {
                return receipt;
            }
        }
    }

    private static boolean isTheChecksumRace(Throwable failure) {
        if (failure instanceof NullPointerException) {
            var frames = failure.getStackTrace();
            return frames.length > 0 && frames[0].getClassName().endsWith(".ProducerImpl") && frames[0].getMethodName().equals("getChecksumType");
        }
        return failure != null && isTheChecksumRace(failure.getCause());
    }

    int sent() {
        return sent.get();
    }

    int published() {
        return history.published();
    }

    /** How many events have been both acknowledged and delivered to every subscription. */
    int completed() {
        return Collections.min(List.of(history.published(), ordered.size(), keyed.size(), billed.size()));
    }

    void detach() throws Exception {
        for (var producer : producers) {
            producer.close();
        }
        for (var consumer : consumers) {
            consumer.close();
        }
    }

    /** The topic must hold each event once, in order, where clients were told it is, and nothing else. */
    void checkLog() throws Exception {
        try (var reader = readLog(sent())) {
            Check.that(!reader.hasMessageAvailable(), name + " holds more than was sent");
        }
    }

    /** Checks the topic's first events, and returns the reader that stands after them. */
    Reader<byte[]> readLog(int count) throws Exception {
        var reader = reader(name, MessageId.earliest).create();
        var log = history.new View();
        for (var message : read(reader, count)) {
            Event event = Event.of(index, message);
            Check.that(log.addInOrder(event, message.getMessageId()), event + " was read twice");
        }
        return reader;
    }

    /** A new {@code billing} consumer must get all that was never acked, and nothing whose ack was confirmed. */
    void checkAcks() throws Exception {
        int neverAcked = sent() - ackSent.size();
        try (var consumer = consumer(name, SubscriptionType.Exclusive).subscribe()) {
            // The last event was never acked, so whatever else is redelivered comes before it.
            var redelivered = history.new View();
            while (neverAcked > 0) {
                var message = receive(consumer, 1).get(0);
                Event event = Event.of(index, message);
                Check.that(!ackConfirmed.contains(event), event + " came again after its ack was confirmed");
                if (redelivered.add(event, message.getMessageId()) && !ackSent.contains(event)) {
                    neverAcked--;
                }
            }
        }
        Check.that(!ackConfirmed.isEmpty(), "no ack was ever confirmed on " + name);
    }

    /** Whether the last events sent are among those that {@code billing} never acks. */
    boolean endsUnacked() {
        return sent() / producers.size() % 10 == 1;
    }

    @Override
    public String toString() {
        return "load-%d(sent %d, published %d, ordered %d, keyed %d, billed %d)"
                .formatted(index, sent(), history.published(), ordered.size(), keyed.size(), billed.size());
    }
}
