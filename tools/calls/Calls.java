import java.net.URI;
import java.net.http.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pulsar.client.api.*;

/** Calls SERVICE_URL ADMIN_URL ROUNDS: prints each ordinary call of Java's client, and the milliseconds that it took. */
public class Calls {
    static final String TOPIC = "calls-java";

    public static void main(String[] words) throws Exception {
        try (PulsarClient client = PulsarClient.builder().serviceUrl(words[0]).build()) {
            String admin = words[1] + "/admin/v2/persistent/public/default/" + TOPIC;
            put(admin + "-wide/partitions", "4");
            List<MessageId> ids = fill(client, TOPIC);
            fill(client, TOPIC + "-wide");
            for (int round = 0; round < Integer.parseInt(words[2]); round++) {
                consume(client, "s" + round, ids.get(5));
                unload(client, admin, "-" + round);
            }
        }
    }

    static void consume(PulsarClient client, String name, MessageId fifth) throws Exception {
        try (var consumer = timed("subscribe", () -> expect(subscribe(client, TOPIC, name), 0, 1))) {
            expect(consumer, 1, 20);
            timed("seek to an ID", () -> { consumer.seek(fifth); return expect(consumer, 5, 6); });
            expect(consumer, 6, 20);
            timed("seek to a time", () -> { consumer.seek(0L); return expect(consumer, 0, 1); });
        }
        timed("open a reader, and read 20", () -> {
            var reader = client.newReader(Schema.INT32).topic(TOPIC).startMessageId(MessageId.earliest).create();
            for (int number = 0; number < 20; number++) check(reader.readNext(30, TimeUnit.SECONDS), number);
            return reader;
        }).close();
        try (var wide = subscribe(client, TOPIC + "-wide", name)) {
            for (int number = 0; number < 20; number++) Objects.requireNonNull(wide.receive(30, TimeUnit.SECONDS));
            timed("seek in four partitions", () -> { wide.seek(0L); return Objects.requireNonNull(wide.receive(30, TimeUnit.SECONDS)); });
        }
    }

    static void unload(PulsarClient client, String admin, String suffix) throws Exception {
        try (var consumer = subscribe(client, TOPIC + suffix, "s");
             var producer = timed("open a producer, and send", () -> { var it = producer(client, TOPIC + suffix); it.send(0); return it; })) {
            consumer.acknowledge(consumer.receive());
            producer.send(1);
            expect(consumer, 1, 2);
            timed("an unload, with a message unacked", () -> { put(admin + suffix + "/unload", ""); return expect(consumer, 1, 2); });
        }
    }

    static Producer<Integer> producer(PulsarClient client, String topic) throws Exception {
        return client.newProducer(Schema.INT32).topic(topic).enableBatching(false).create();
    }

    static List<MessageId> fill(PulsarClient client, String topic) throws Exception {
        List<MessageId> ids = new ArrayList<>();
        try (var producer = producer(client, topic)) {
            for (int number = 0; number < 20; number++) ids.add(producer.send(number));
        }
        return ids;
    }

    static Consumer<Integer> subscribe(PulsarClient client, String topic, String name) throws Exception {
        return client.newConsumer(Schema.INT32).topic(topic).subscriptionName(name).startMessageIdInclusive()
            .isAckReceiptEnabled(true).subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).subscribe();
    }

    static Consumer<Integer> expect(Consumer<Integer> consumer, int first, int end) throws Exception {
        for (int number = first; number < end; number++) check(consumer.receive(30, TimeUnit.SECONDS), number);
        return consumer;
    }

    static void check(Message<Integer> message, int number) {
        if (message == null || message.getValue() != number) throw new IllegalStateException("the next message is not " + number);
    }

    static void put(String url, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(url)).header("Content-Type", "application/json").PUT(HttpRequest.BodyPublishers.ofString(body));
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).followRedirects(HttpClient.Redirect.NORMAL).build();
        var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (answer.statusCode() != 204) throw new IllegalStateException(url + ": " + answer.body());
    }

    static <T> T timed(String call, Callable<T> work) throws Exception {
        long began = System.nanoTime();
        T result = work.call();
        System.out.println(call + "\t" + (System.nanoTime() - began) / 1e6);
        return result;
    }
}
