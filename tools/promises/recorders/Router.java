import static java.util.concurrent.TimeUnit.*;

import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.Reader;

/** Router ORDERS HISTORY. Publishes positions to a compacted topic, and records what views of it hold. See ../routing.py. */
public class Router {
    static final String POSITIONS = "persistent://check/routing/positions";
    static final int PARKED = 10, TRUCKS = 100;
    static volatile boolean isCalm;
    static volatile int acknowledged;

    public static void main(String[] arguments) throws Exception {
        Biller.orders = Biller.JSON.readTree(new File(arguments[0]));
        Biller.history = new PrintStream(new FileOutputStream(arguments[1]), true);
        var threads = Executors.newCachedThreadPool();
        var input = new BufferedReader(new InputStreamReader(System.in));
        var client = Biller.persist(Biller::connect);
        threads.submit(() -> report(client));
        threads.submit(() -> follow(client, "lasting", Integer.MAX_VALUE, 0));
        threads.submit(() -> follow(client, "new", 1, 0));
        // It is still in one table when the next is made.
        threads.submit(() -> follow(client, "slow", 2, 100));
        input.readLine();
        isCalm = true;
        if (input.readLine() != null) {
            threads.submit(Router::viewLast);
            input.readLine();
        }
        Runtime.getRuntime().halt(0);
    }

    static Void report(PulsarClient client) throws Exception {
        var producer = Biller.producer(client, POSITIONS);
        var dice = ThreadLocalRandom.current();
        while (!isCalm) {
            var receipts = new ArrayList<CompletableFuture<?>>();
            for (int count = dice.nextInt(1, 6); receipts.size() < count; ) {
                int number = acknowledged + receipts.size() + 1;
                String truck = "truck" + (number <= PARKED ? number : dice.nextInt(PARKED + 1, TRUCKS));
                boolean deletes = number > PARKED && dice.nextInt(5) == 0;
                Biller.note("report", Map.of("number", number, "truck", truck, "deletes", deletes));
                receipts.add(producer.newMessage().key(truck).value(deletes ? null : Integer.toString(number).getBytes()).sendAsync());
            }
            receipts.forEach(CompletableFuture::join);
            acknowledged += receipts.size();
            Thread.sleep(100);
        }
        Biller.note("done", Map.of());
        return null;
    }

    /** Reads as a table view does, which cannot be looked at between two messages. Each reader catches up so many times. */
    static Void follow(PulsarClient client, String name, int times, int firstPauses) throws Exception {
        while (true) {
            try (Reader<byte[]> reader = client.newReader().topic(POSITIONS).readCompacted(true).receiverQueueSize(10).startMessageId(MessageId.earliest).create()) {
                var positions = new HashMap<String, Integer>();
                for (int turn = 0, pauses = firstPauses; turn < times; turn++) {
                    int since = acknowledged;
                    while (Biller.persist(reader::hasMessageAvailable)) {
                        Message<byte[]> message = reader.readNext();
                        positions.compute(String.valueOf(message.getKey()), (truck, old) -> message.size() == 0 && message.hasKey() ? null : numberIn(message.getData()));
                        Thread.sleep(pauses-- > 0 ? 150 : 0);
                    }
                    Biller.note("view", Map.of("by", name, "since", since, "positions", positions));
                    Thread.sleep(500);
                }
            } catch (PulsarClientException failure) {
                Thread.sleep(200);
            }
        }
    }

    static Void viewLast() throws Exception {
        var client = Biller.persist(Biller::connect);
        var positions = new HashMap<String, Integer>();
        Biller.persist(() -> client.newTableView().topic(POSITIONS).createAsync().get(10, SECONDS)).forEach((truck, value) -> positions.put(truck, numberIn(value)));
        Biller.note("view", Map.of("by", "last", "since", acknowledged, "positions", positions));
        return null;
    }

    static Integer numberIn(byte[] value) {
        return Integer.valueOf("0" + new String(value));
    }
}
