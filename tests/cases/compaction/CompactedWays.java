import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.pulsar.client.admin.LongRunningProcessStatus.Status;
import org.apache.pulsar.client.admin.PulsarAdmin;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.transaction.Transaction;
import org.apache.pulsar.common.policies.data.RetentionPolicies;

/** CompactedWays SERVICE_URL ADMIN_URL. The admin calls, and the rarer ways to read a table whose log has gone. */
public class CompactedWays {
    static final String TOPIC = "persistent://public/default/positions", WIDE = "persistent://public/default/wide";
    static PulsarClient client;
    static PulsarAdmin admin;

    public static void main(String[] arguments) throws Exception {
        client = PulsarClient.builder().serviceUrl(arguments[0]).enableTransaction(true).build();
        admin = PulsarAdmin.builder().serviceHttpUrl(arguments[1]).build();
        try {
            thresholds();
            partitions();
            reading();
            transactions();
        } catch (Exception error) {
            error.printStackTrace();
            Positions.end("BROKEN " + error);
        }
        Positions.end("ok every way gave what was expected");
    }

    static void thresholds() throws Exception {
        admin.topics().createNonPartitionedTopic(TOPIC);
        expect("the status", admin.topics().compactionStatus(TOPIC).status, Status.NOT_RUN);
        expect("no threshold", admin.namespaces().getCompactionThreshold("public/default"), null);
        admin.namespaces().setCompactionThreshold("public/default", 1L << 40);
        admin.topicPolicies().setCompactionThreshold(TOPIC, 1L << 41);
        expect("the topic's threshold", admin.topicPolicies().getCompactionThreshold(TOPIC), 1L << 41);
        admin.topicPolicies().removeCompactionThreshold(TOPIC);
        expect("the inherited threshold", admin.topicPolicies().getCompactionThreshold(TOPIC, true), 1L << 40);
        expect("the policies", admin.namespaces().getPolicies("public/default").compaction_threshold, 1L << 40);
        admin.namespaces().removeCompactionThreshold("public/default");
    }

    static void partitions() throws Exception {
        admin.topics().createPartitionedTopic(WIDE, 8);
        try (Producer<byte[]> producer = client.newProducer().topic(WIDE).enableBatching(false).create()) {
            producer.newMessage().key("gone").value(new byte[1]).send();
            producer.newMessage().key("gone").value(null).send();
            producer.newMessage().key("large").value(new byte[(5 << 20) - 200]).send();
        }
        compact(WIDE);
        try (TableView<byte[]> view = client.newTableView().topic(WIDE).create()) {
            expect("a view of partitions", view.values().stream().map(value -> value.length).toList(), List.of((5 << 20) - 200));
        }
    }

    static void reading() throws Exception {
        Producer<String> producer = client.newProducer(Schema.STRING).topic(TOPIC).sendTimeout(0, SECONDS).batchingMaxPublishDelay(60, SECONDS).create();
        List<MessageId> first = send(producer, "a1", "b1", "c1", "d1");
        long between = System.currentTimeMillis() + 1;
        while (System.currentTimeMillis() <= between) Thread.sleep(1);
        send(producer, "e1", "a2", "e2", "f1", "f");
        Transaction aborted = begin();
        CompletableFuture<MessageId> never = producer.newMessage(aborted).key("b").value("9").sendAsync();
        producer.flush();
        never.get();
        aborted.abort().get();
        compact(TOPIC);
        admin.topicPolicies().setRetention(TOPIC, new RetentionPolicies(0, 0));
        while (admin.topics().getStats(TOPIC).getStorageSize() > 0) Thread.sleep(100);
        expect("the table's size", admin.topics().getInternalStats(TOPIC).compactedLedger.entries, 5L);

        expect("after an id", rest(reader().startMessageId(first.get(2)).create()), "d1 a2 e2");
        expect("from an id", rest(reader().startMessageId(first.get(2)).startMessageIdInclusive().create()), "c1 d1 a2 e2");
        expect("after the latest", rest(reader().startMessageId(MessageId.latest).create()), "");
        expect("from the latest", rest(reader().startMessageId(MessageId.latest).startMessageIdInclusive().create()), "e2");
        Reader<String> seeker = reader().startMessageId(MessageId.earliest).startMessageIdInclusive().create();
        expect("from the earliest", rest(seeker), "b1 c1 d1 a2 e2");
        seeker.seek(first.get(3));
        expect("a seek to an id", rest(seeker), "d1 a2 e2");
        seeker.seek(between);
        expect("a seek to a time", rest(seeker), "a2 e2");
        seeker.seek(MessageId.earliest);
        expect("a seek to the earliest", rest(seeker), "b1 c1 d1 a2 e2");
    }

    static void transactions() throws Exception {
        ConsumerBuilder<String> builder = client.newConsumer(Schema.STRING).topic(TOPIC).subscriptionName("routing").readCompacted(true)
                .subscriptionType(SubscriptionType.Failover).subscriptionInitialPosition(SubscriptionInitialPosition.Earliest);
        try (Consumer<String> consumer = builder.subscribe()) {
            Transaction transaction = begin();
            for (int count = 0; count < 4; count++) consumer.acknowledgeAsync(consumer.receive().getMessageId(), transaction).get();
            transaction.commit().get();
        }
        try (Consumer<String> consumer = builder.subscribe()) {
            expect("after acks in a transaction", text(consumer.receive()), "e2");
        }
        admin.topics().resetCursor(TOPIC, "routing", MessageId.earliest);
        try (Consumer<String> consumer = builder.subscribe()) {
            expect("after a reset", text(consumer.receive()), "b1");
        }
    }

    static Transaction begin() throws Exception {
        return client.newTransaction().withTransactionTimeout(120, SECONDS).build().get();
    }

    /** One batch. Each report's first letter is its key. */
    static List<MessageId> send(Producer<String> producer, String... reports) throws Exception {
        List<CompletableFuture<MessageId>> receipts = new ArrayList<>();
        for (String report : reports) receipts.add(producer.newMessage().key(report.substring(0, 1)).value(report.substring(1)).sendAsync());
        producer.flush();
        return receipts.stream().map(CompletableFuture::join).toList();
    }

    static void compact(String topic) throws Exception {
        admin.topics().triggerCompaction(topic);
        while (admin.topics().compactionStatus(topic).status == Status.RUNNING) Thread.sleep(20);
        expect("the status", admin.topics().compactionStatus(topic).status, Status.SUCCESS);
    }

    static ReaderBuilder<String> reader() {
        return client.newReader(Schema.STRING).topic(TOPIC).readCompacted(true);
    }

    static String rest(Reader<String> reader) throws Exception {
        List<String> read = new ArrayList<>();
        while (reader.hasMessageAvailable()) read.add(text(reader.readNext(60, SECONDS)));
        return String.join(" ", read);
    }

    static String text(Message<String> message) {
        return message.getKey() + message.getValue();
    }

    static void expect(String what, Object found, Object expected) {
        if (!Objects.equals(found, expected)) Positions.end("BROKEN " + what + " gave " + found + ", and not " + expected);
    }
}
