import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.pulsar.client.api.Consumer;
import org.apache.pulsar.client.api.Message;
import org.apache.pulsar.client.api.Producer;
import org.apache.pulsar.client.api.ProducerBuilder;
import org.apache.pulsar.client.api.PulsarClient;
import org.apache.pulsar.client.api.PulsarClientException;
import org.apache.pulsar.client.api.Schema;
import org.apache.pulsar.client.api.SubscriptionInitialPosition;
import org.apache.pulsar.client.api.SubscriptionType;
import org.apache.pulsar.client.api.TableView;
import org.apache.pulsar.client.api.transaction.Transaction;

/** Harbormesh trucks|billing|routing SERVICE_URL */
public class Harbormesh {
    static final String NAMESPACE = "persistent://harbormesh/eu/";
    static final List<String> TRUCKS = IntStream.range(0, 8).mapToObj(number -> "truck-" + number).toList();
    static final int SCANS_EACH = 250;

    public static void main(String[] args) throws Exception {
        try (PulsarClient client = PulsarClient.builder().serviceUrl(args[1]).enableTransaction(args[0].equals("billing"))
                .connectionTimeout(1, SECONDS).maxBackoffInterval(200, MILLISECONDS).build()) {
            switch (args[0]) {
                case "trucks" -> trucks(client);
                case "billing" -> billing(client);
                case "routing" -> routing(client);
                default -> throw new IllegalArgumentException("the role is trucks, billing or routing");
            }
        }
    }

    /** Without a send timeout, the client resends through any outage until the message is stored. */
    static ProducerBuilder<String> producer(PulsarClient client, String topic) {
        return client.newProducer(Schema.STRING).topic(NAMESPACE + topic).sendTimeout(0, SECONDS);
    }

    static void trucks(PulsarClient client) throws PulsarClientException, InterruptedException {
        Map<String, Producer<String>> scans = new HashMap<>();
        for (String truck : TRUCKS) {
            scans.put(truck, producer(client, truck).create());
        }
        Producer<String> positions = producer(client, "positions").create();
        for (int number = 1; number <= SCANS_EACH; number++) {
            for (String truck : TRUCKS) {
                scans.get(truck).send(truck + " " + number);
                positions.newMessage().key(truck).value("stop-" + number).send();
            }
            Thread.sleep(20);
        }
    }

    static void routing(PulsarClient client) throws Exception {
        try (TableView<String> positions = client.newTableView(Schema.STRING).topic(NAMESPACE + "positions").create()) {
            positions.forEach((truck, position) -> System.out.println(truck + " " + position));
        }
    }

    static void billing(PulsarClient client) throws Exception {
        Producer<String> invoices = producer(client, "invoices").enableBatching(false).create();
        Consumer<String> scans = client.newConsumer(Schema.STRING)
                .topic(NAMESPACE + "truck-*")
                .subscriptionName("billing")
                .subscriptionType(SubscriptionType.Failover)
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest)
                .subscribe();
        while (true) {
            Message<String> scan = scans.receive();
            while (!bill(scan, scans, invoices, client.newTransaction().withTransactionTimeout(5, SECONDS).build().get())) {
                Thread.sleep(100);
            }
        }
    }

    /** Returns whether the scan is billed, now or earlier. Later scans wait for that, so that the invoices are in order. */
    static boolean bill(Message<String> scan, Consumer<String> scans, Producer<String> invoices, Transaction transaction) throws Exception {
        try {
            scans.acknowledgeAsync(scan.getMessageId(), transaction).get();
            invoices.newMessage(transaction).value(scan.getValue()).sendAsync().get();
        } catch (ExecutionException failure) {
            transaction.abort().get();
            return failure.getCause() instanceof PulsarClientException.TransactionConflictException;
        }
        transaction.commit().get();
        return true;
    }
}
