import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import org.apache.pulsar.client.api.*;

/** ExactViews CASE SERVICE_URL. The ways to read a table that only Java's client has. */
public class ExactViews {
    static final Scanner DRIVER = new Scanner(System.in);
    static PulsarClient client;
    static Producer<String> producer;

    public static void main(String[] arguments) throws Exception {
        try {
            client = PulsarClient.builder().serviceUrl(arguments[1]).build();
            producer = client.newProducer(Schema.STRING).topic("positions").blockIfQueueFull(true).create();
            switch (arguments[0]) {
                case "slow" -> slow(PulsarClient.builder().serviceUrl(arguments[1]).build());
                case "rollback" -> rollback();
                default -> seek();
            }
        } catch (Exception error) {
            error.printStackTrace();
            Positions.end("BROKEN " + error);
        }
        Positions.end("ok the view is exact");
    }

    static void slow(PulsarClient viewer) throws Exception {
        put("sold", "here");
        ask("compact");
        TableView<String> view = viewer.newTableView(Schema.STRING).topic("persistent://public/default/positions").create();
        CompletableFuture<Void> awake = new CompletableFuture<>(), ended = new CompletableFuture<>();
        view.listen((key, value) -> {
            awake.join();
            if (key.equals("end")) ended.complete(null);
        });
        for (int number = 0; number < 5000; number++) producer.newMessage().key("other").value("" + number).sendAsync();
        put("sold", null);
        ask("compact");
        ask("expire");
        awake.complete(null);
        put("end", "end");
        ended.get(60, SECONDS);
        CompactedWays.expect("the deleted key", view.get("sold"), null);
    }

    static void rollback() throws Exception {
        put("parked", "here");
        ask("cut");
        put("moving", "here");
        CompactedWays.expect("the rollback", nextKey(readers().startMessageFromRollbackDuration(1, HOURS).create()), "parked");
    }

    static void seek() throws Exception {
        producer = client.newProducer(Schema.STRING).topic("positions").enableBatching(false).create();
        put("a", "here");
        MessageId last = put("b", "here");
        ask("compact");
        Reader<String> reader = readers().startMessageIdInclusive().startMessageId(MessageId.earliest).create();
        while (reader.hasMessageAvailable()) reader.readNext();
        put("c", "here");
        nextKey(reader);
        ask("compact");
        ask("retire");
        reader.seek(last);
        CompactedWays.expect("the seek", nextKey(reader), "b");
    }

    static ReaderBuilder<String> readers() {
        return client.newReader(Schema.STRING).topic("positions").readCompacted(true);
    }

    static String nextKey(Reader<String> reader) throws Exception {
        return reader.readNext(60, SECONDS).getKey();
    }

    static MessageId put(String key, String value) throws Exception {
        return producer.newMessage().key(key).value(value).send();
    }

    static void ask(String action) {
        System.out.println("DO " + action);
        DRIVER.nextLine();
    }
}
