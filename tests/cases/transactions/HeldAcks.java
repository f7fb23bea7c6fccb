import static java.util.concurrent.TimeUnit.*;
import static org.apache.pulsar.client.api.SubscriptionType.*;

import java.util.*;
import org.apache.pulsar.client.api.*;

/** HeldAcks METHOD SERVICE_URL. What becomes of the messages that Java acks, in transactions and beside them. */
public class HeldAcks {
    static final boolean CONTROL = "1".equals(System.getenv("CONTROL"));
    static PulsarClient client;

    public static void main(String[] args) throws Exception {
        Billing.args = args;
        try {
            client = Billing.connect();
            HeldAcks.class.getDeclaredMethod(args[0]).invoke(null);
        } catch (Exception failure) {
            failure.printStackTrace();
            Billing.verdict(false, String.valueOf(failure.getCause()).replace('\n', ' '));
        }
        Runtime.getRuntime().halt(0);
    }

    static ConsumerBuilder<String> worker(SubscriptionType type) {
        return client.newConsumer(Schema.STRING).topic("scans").subscriptionName("billing-" + type).subscriptionType(type)
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest)
                .isAckReceiptEnabled(true).enableBatchIndexAcknowledgment(true).acknowledgmentGroupTime(0, SECONDS);
    }

    /** Publishes these as one entry. */
    static void publish(String... texts) throws Exception {
        try (var producer = client.newProducer(Schema.STRING).topic("scans").batchingMaxPublishDelay(1, HOURS).create()) {
            for (String text : texts) {
                producer.newMessage().key("truck").value(text).sendAsync();
            }
            producer.flush();
        }
    }

    /** All that comes up to "end". Each is acked. */
    static List<String> takeAll(Consumer<String> consumer) throws Exception {
        var seen = new ArrayList<String>();
        for (Message<String> next; !seen.contains("end") && (next = consumer.receive(60, SECONDS)) != null; ) {
            seen.add(next.getValue());
            consumer.acknowledge(next);
        }
        return seen;
    }

    /** A worker leaves with a batch's first message held. Its successor acks all that it gets, and the transaction is aborted. */
    static void successor() throws Exception {
        publish("a", "b", "end");
        var seen = new ArrayList<List<String>>();
        for (var type : List.of(Shared, Key_Shared, Exclusive)) {
            var transaction = Billing.begin(client, 3600);
            try (var first = worker(type).subscribe()) {
                first.acknowledgeAsync(first.receive().getMessageId(), transaction).get();
            }
            var successor = worker(type).subscribe();
            // Whatever it is sent at once comes before these answers.
            successor.getLastMessageIds();
            successor.getLastMessageIds();
            transaction.abort().get();
            seen.add(takeAll(successor));
        }
        Billing.verdict(seen.stream().allMatch(List.of("a", "b", "end")::equals), seen);
    }

    static void cumulativeOverTopics() throws Exception {
        publish("a");
        var builder = CONTROL ? worker(Failover) : worker(Failover).topic("other-scans");
        try (var consumer = builder.subscribe()) {
            var transaction = Billing.begin(client, 3600);
            consumer.acknowledgeCumulativeAsync(consumer.receive().getMessageId(), transaction).get();
            transaction.abort().get();
        }
        publish("end");
        var seen = takeAll(builder.subscribe());
        Billing.verdict(seen.contains("a"), "after the abort came " + seen);
    }

    /** Java's ack of a chunked message names each chunk. */
    static void chunksOfATable() throws Exception {
        try (var producer = client.newProducer(Schema.STRING).topic("scans").enableBatching(false).enableChunking(true).chunkMaxMessageSize(500).create()) {
            for (int truck = 0; truck < 40; truck++) {
                publish("a", "b", "c");
                producer.newMessage().key("truck" + truck).value("x".repeat(CONTROL ? 1 : 1200)).send();
            }
        }
        Billing.act("compact");
        var consumer = worker(Exclusive).readCompacted(true).subscribe();
        var transaction = Billing.begin(client, 3600);
        consumer.acknowledgeAsync(consumer.receive().getMessageId(), transaction).get();
        transaction.commit().get();
        Billing.verdict(true, "the table's first row is committed");
    }

    static void groupedAckWithoutABroker() throws Exception {
        ackWithoutABroker(CONTROL ? 0 : 100);
    }

    static void safeAckWithoutABroker() throws Exception {
        ackWithoutABroker(0);
    }

    static void ackWithoutABroker(int groupMillis) throws Exception {
        publish("a");
        var consumer = worker(Shared).acknowledgmentGroupTime(groupMillis, MILLISECONDS).subscribe();
        var scan = consumer.receive();
        Billing.act("stop");
        while (consumer.isConnected()) {
            Thread.sleep(5);
        }
        try {
            consumer.acknowledge(scan);
            Billing.verdict(false, "the ack succeeded");
        } catch (PulsarClientException failure) {
            Billing.verdict(true, "the ack failed");
        }
    }
}
