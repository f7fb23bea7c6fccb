import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.pulsar.client.api.*;

/** Positions CASE SERVICE_URL ROUNDS. Java's part of the cases of compaction. */
public class Positions {
    /** A view of a topic that is named in short does not wait for its messages. */
    static final String TOPIC = "persistent://public/default/positions";
    static final int TRUCKS = 3000, REPORTS_PER_ROUND = 4000;
    static final BufferedReader CASE = new BufferedReader(new InputStreamReader(System.in));
    static final Random DICE = new Random(1);
    static final Map<String, String> MODEL = new HashMap<>();
    static final Map<String, CompletableFuture<MessageId>> RECEIPTS = new HashMap<>();
    static PulsarClient client;

    public static void main(String[] arguments) throws Exception {
        client = PulsarClient.builder().serviceUrl(arguments[1]).keepAliveInterval(3, TimeUnit.SECONDS)
                .maxBackoffInterval(1, TimeUnit.SECONDS).operationTimeout(120, TimeUnit.SECONDS).build();
        int rounds = Integer.parseInt(arguments[2]);
        try {
            if (arguments[0].equals("views")) views(rounds);
            else consumer(rounds);
        } catch (Exception error) {
            error.printStackTrace();
            end("BROKEN " + error);
        }
        end("ok all had the same " + MODEL.size() + " trucks after " + rounds + " rounds");
    }

    static void views(int rounds) throws Exception {
        TableView<String> lasting = view();
        write(0);
        ask("compact");
        Reader<String> paused = client.newReader(Schema.STRING).topic(TOPIC).readCompacted(true)
                .receiverQueueSize(10).startMessageId(MessageId.earliest).create();
        Map<String, String> read = new HashMap<>();
        for (int round = 1; round <= rounds; round++) {
            for (int count = 0; count < 20; count++) apply(paused.readNext(), read);
            write(round);
            ask("round");
            try (TableView<String> fresh = view()) {
                compare("a new view in round " + round, contents(fresh));
            }
        }
        while (paused.hasMessageAvailable()) apply(paused.readNext(), read);
        compare("the paused reader", read);
        lasting.refresh();
        compare("the lasting view", contents(lasting));
    }

    /** A durable consumer acks one message at a time, and is never sent an acked one again. */
    static void consumer(int rounds) throws Exception {
        write(0);
        write(1);
        ask("compact");
        Map<String, String> read = new HashMap<>();
        MessageId last = MessageId.earliest;
        for (int round = 1; round <= rounds; round++) {
            write(round + 1);
            ask("round");
            try (Consumer<String> consumer = client.newConsumer(Schema.STRING).topic(TOPIC).subscriptionName("routing")
                    .readCompacted(true).isAckReceiptEnabled(true).subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).subscribe()) {
                MessageId end = consumer.getLastMessageIds().get(0);
                List<CompletableFuture<Void>> acks = new ArrayList<>();
                while (round < rounds ? acks.size() < 300 : last.compareTo(end) < 0) {
                    Message<String> message = consumer.receive();
                    if (message.getMessageId().compareTo(last) <= 0) end("BROKEN " + message.getMessageId() + " came after " + last);
                    last = message.getMessageId();
                    apply(message, read);
                    acks.add(consumer.acknowledgeAsync(message));
                }
                acks.forEach(CompletableFuture::join);
            }
        }
        compare("the consumer", read);
    }

    /** Each round has another compression. It ends with a chunked message, and with a deletion. */
    static void write(int round) throws Exception {
        ProducerBuilder<String> builder = client.newProducer(Schema.STRING).topic(TOPIC).sendTimeout(0, TimeUnit.SECONDS).blockIfQueueFull(true);
        CompressionType compression = CompressionType.values()[round % CompressionType.values().length];
        try (Producer<String> producer = builder.clone().compressionType(compression).batchingMaxMessages(round % 3 == 2 ? 5 : 300).create()) {
            for (int count = 0; count < REPORTS_PER_ROUND; count++) {
                int fate = DICE.nextInt(10);
                send(producer, "truck-" + DICE.nextInt(TRUCKS), fate == 0 ? null : fate == 1 ? "" : round + "/" + count);
            }
            producer.flush();
        }
        try (Producer<String> producer = builder.enableBatching(false).enableChunking(true).chunkMaxMessageSize(1000).create()) {
            send(producer, "truck-" + DICE.nextInt(TRUCKS), (round + "/photo").repeat(500));
            send(producer, "truck-" + DICE.nextInt(TRUCKS), null);
            producer.flush();
        }
    }

    static void send(Producer<String> producer, String truck, String position) {
        CompletableFuture<MessageId> receipt = producer.newMessage().key(truck).value(position).sendAsync();
        if (position == null || position.isEmpty()) {
            MODEL.remove(truck);
        } else {
            MODEL.put(truck, position);
            RECEIPTS.put(position, receipt);
        }
    }

    static void apply(Message<String> message, Map<String, String> table) {
        if (!message.hasKey()) end("BROKEN a message without a key came");
        if (message.size() == 0) {
            table.remove(message.getKey());
            return;
        }
        MessageId sent = RECEIPTS.get(message.getValue()).join();
        if (!sent.equals(message.getMessageId())) end("BROKEN " + sent + " came as " + message.getMessageId());
        table.put(message.getKey(), message.getValue());
    }

    /** The client never finishes a view whose connection breaks under its question for the last message. */
    static TableView<String> view() throws Exception {
        for (int attempt = 1; ; attempt++) {
            try {
                return client.newTableView(Schema.STRING).topic(TOPIC).createAsync().get(30, TimeUnit.SECONDS);
            } catch (TimeoutException hung) {
                if (attempt == 3) throw hung;
            }
        }
    }

    static Map<String, String> contents(TableView<String> view) {
        Map<String, String> contents = new HashMap<>();
        view.forEach(contents::put);
        return contents;
    }

    static void compare(String who, Map<String, String> table) {
        List<String> wrong = Stream.concat(table.keySet().stream(), MODEL.keySet().stream()).distinct()
                .filter(truck -> !Objects.equals(table.get(truck), MODEL.get(truck))).toList();
        if (wrong.isEmpty()) return;
        String first = wrong.get(0);
        end("BROKEN " + who + " has " + wrong.size() + " trucks wrong: " + first + " at " + table.get(first) + ", not " + MODEL.get(first));
    }

    static void ask(String action) throws Exception {
        System.out.println("DO " + action);
        CASE.readLine();
    }

    static void end(String verdict) {
        System.out.println(verdict);
        Runtime.getRuntime().halt(0);
    }
}
