import static java.util.concurrent.TimeUnit.*;

import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.transaction.Transaction;
import org.apache.pulsar.client.impl.PulsarClientImpl;
import org.apache.pulsar.client.impl.transaction.TransactionImpl;

/** Clerks ORDERS HISTORY. Services that mix transactions with plain acks, dead letters and plain sends. See ../clerks.py. */
public class Clerks {
    static final String CLAIMS = "persistent://check/billing/claims", DEAD = "persistent://check/billing/dead";
    static final String NOTES = "persistent://check/billing-notes/mqtt", MANUALS = "persistent://check/billing-notes/manuals";
    static final String FEED = "persistent://check/billing-notes/m*";
    static final Random DICE = new Random();
    // These only tell when to stop waiting.
    static final Set<String> claims = ConcurrentHashMap.newKeySet(), due = ConcurrentHashMap.newKeySet();
    static final Map<String, Set<String>> settled = new ConcurrentHashMap<>(), read = new ConcurrentHashMap<>();
    static PulsarClientImpl client;
    static volatile boolean isCalm;

    public static void main(String[] arguments) throws Exception {
        Biller.orders = Biller.JSON.readTree(new File(arguments[0]));
        Biller.history = new PrintStream(new FileOutputStream(arguments[1]), true);
        var threads = Executors.newCachedThreadPool();
        var input = new BufferedReader(new InputStreamReader(System.in));
        client = (PulsarClientImpl) Biller.persist(Biller::connect);
        for (var type : SubscriptionType.values()) {
            var desk = desk(type.name(), CLAIMS, type);
            threads.submit(() -> workInShifts(desk));
        }
        var policy = DeadLetterPolicy.builder().maxRedeliverCount(2).deadLetterTopic(DEAD).build();
        var shared = Biller.persist(desk("letters", CLAIMS, SubscriptionType.Shared).deadLetterPolicy(policy)::subscribe);
        for (int worker = 0; worker < 6; worker++) {
            threads.submit(() -> work(shared, true));
        }
        var feed = desk("feed", CLAIMS + "*", SubscriptionType.Shared);
        var table = desk("table", CLAIMS, SubscriptionType.Exclusive).readCompacted(true);
        threads.submit(() -> work(Biller.persist(feed::subscribe), false));
        threads.submit(() -> {
            // Only a subscription that comes late is sent a table.
            Thread.sleep(15_000);
            return work(Biller.persist(table::subscribe), false);
        });
        threads.submit(Clerks::collectDeadLetters);
        // Their namespace retains nothing, so they subscribe before anything is sent.
        for (String topic : List.of(NOTES, MANUALS, FEED)) {
            var consumer = Biller.consumer(client, topic, topic.equals(FEED) ? "feed" : "consumer", SubscriptionType.Failover);
            threads.submit(() -> readNotes(consumer));
        }
        var senders = List.of(threads.submit(Clerks::claim), threads.submit(Clerks::writeNotes));
        threads.submit(() -> awaitAll(senders));
        Biller.note("ready", Map.of());
        input.readLine();
        isCalm = true;
        if (input.readLine() != null) {
            threads.submit(Clerks::viewNotes);
            input.readLine();
        }
        Runtime.getRuntime().halt(0);
    }

    static Set<String> of(Map<String, Set<String>> sets, String name) {
        return sets.computeIfAbsent(name, absent -> ConcurrentHashMap.newKeySet());
    }

    static Void awaitAll(List<Future<Void>> senders) throws Exception {
        for (var sender : senders) {
            sender.get();
        }
        while (!settled.values().stream().allMatch(each -> each.containsAll(claims)) || !read.values().stream().allMatch(each -> each.containsAll(due))) {
            Thread.sleep(200);
        }
        Biller.note("done", Map.of());
        return null;
    }

    static Producer<byte[]> chunker(String topic) throws Exception {
        return Biller.persist(client.newProducer().topic(topic).enableBatching(false).enableChunking(true).chunkMaxMessageSize(500)
                .compressionType(CompressionType.ZSTD).compressionMinMsgBodySize(0).sendTimeout(0, SECONDS)::create);
    }

    static String nameIn(byte[] payload) {
        return new String(payload).split("\\|")[0];
    }

    // Acks

    static Void claim() throws Exception {
        var producer = Biller.persist(client.newProducer().topic(CLAIMS).compressionType(CompressionType.LZ4).compressionMinMsgBodySize(0)
                .batchingMaxPublishDelay(20, MILLISECONDS).sendTimeout(0, SECONDS)::create);
        var chunker = chunker(CLAIMS);
        while (!isCalm) {
            var receipts = new TreeMap<String, CompletableFuture<?>>();
            for (int count = DICE.nextInt(1, 12); receipts.size() < count; ) {
                String claim = "claim" + (claims.size() + receipts.size());
                receipts.put(claim, DICE.nextInt(20) == 0 ? write(chunker.newMessage(), claim, 1200) : write(producer.newMessage(), claim, 10));
            }
            for (var receipt : receipts.entrySet()) {
                receipt.getValue().get();
                Biller.note("claimed", Map.of("claim", receipt.getKey()));
            }
            claims.addAll(receipts.keySet());
            Thread.sleep(400);
        }
        return null;
    }

    static ConsumerBuilder<byte[]> desk(String name, String topic, SubscriptionType type) throws Exception {
        of(settled, name);
        Biller.note("desk", Map.of("by", name));
        return Biller.subscription(client, topic, name, type).isAckReceiptEnabled(true).enableBatchIndexAcknowledgment(true).acknowledgmentGroupTime(0, SECONDS);
    }

    static void settle(String by, Message<byte[]> claim, String how) throws Exception {
        Biller.note("settled", Map.of("by", by, "claim", nameIn(claim.getData()), "how", how));
        of(settled, by).add(nameIn(claim.getData()));
    }

    static boolean succeeds(CompletableFuture<?> step) throws InterruptedException {
        try {
            step.get(6, SECONDS);
            return true;
        } catch (ExecutionException | TimeoutException failure) {
            return false;
        }
    }

    /** A clerk leaves with a claim held. The next acks plainly all that it is given, and meanwhile the transaction ends. */
    static Void workInShifts(ConsumerBuilder<byte[]> desk) throws Exception {
        var consumer = Biller.persist(desk::subscribe);
        while (!isCalm) {
            Message<byte[]> claim = consumer.receive(1, SECONDS);
            if (claim == null) {
                continue;
            }
            Transaction transaction = Biller.begin(client);
            boolean isHeld = succeeds(consumer.acknowledgeAsync(claim.getMessageId(), transaction));
            succeeds(consumer.closeAsync());
            consumer = Biller.persist(desk::subscribe);
            ackPlainly(consumer, 300);
            if (Biller.end(client, transaction, isHeld && DICE.nextInt(3) == 0)) {
                settle(consumer.getSubscription(), claim, "commit");
            }
            ackPlainly(consumer, DICE.nextInt(500, 3000));
        }
        ackPlainly(consumer, Integer.MAX_VALUE);
        return null;
    }

    static void ackPlainly(Consumer<byte[]> consumer, int millis) throws Exception {
        for (long end = System.currentTimeMillis() + millis; System.currentTimeMillis() < end; ) {
            Message<byte[]> claim = consumer.receive(100, MILLISECONDS);
            if (claim != null) {
                settle(consumer.getSubscription(), claim, "ack");
                consumer.acknowledgeAsync(claim);
            }
        }
    }

    /** The manual's example. One try in twenty fails, and with dead letters so does each try of one claim in twenty. */
    static Void work(Consumer<byte[]> consumer, boolean hasDeadLetters) throws Exception {
        while (true) {
            Message<byte[]> claim = consumer.receive();
            Transaction transaction = Biller.begin(client);
            boolean isHeld = succeeds(consumer.acknowledgeAsync(claim.getMessageId(), transaction));
            boolean isPoison = hasDeadLetters && Arrays.hashCode(claim.getData()) % 20 == 0, isUnlucky = DICE.nextInt(20) == 0;
            Thread.sleep(hasDeadLetters && isUnlucky ? 500 : 0);
            if (Biller.end(client, transaction, isHeld && !isPoison && !isUnlucky)) {
                settle(consumer.getSubscription(), claim, "commit");
            } else {
                consumer.negativeAcknowledge(claim);
            }
        }
    }

    static Void collectDeadLetters() throws Exception {
        var consumer = Biller.consumer(client, DEAD, "undertaker", SubscriptionType.Failover);
        for (Message<byte[]> letter; ; consumer.acknowledgeAsync(letter)) {
            settle("letters", letter = consumer.receive(), "dead letter");
        }
    }

    // Sends

    /** Each transaction has a note, which may share its batch with a plain one, and a manual in compressed chunks. */
    static Void writeNotes() throws Exception {
        var manuals = chunker(MANUALS);
        for (int round = 0; !isCalm; round++) {
            var notes = Biller.persist(client.newProducer().topic(NOTES).enableBatching(DICE.nextBoolean())
                    .batchingMaxPublishDelay(50, MILLISECONDS).sendTimeout(0, SECONDS)::create);
            var transaction = (TransactionImpl) Biller.begin(client);
            // Its send then joins a batch at once.
            succeeds(transaction.registerProducedTopic(NOTES));
            var names = List.of("note:" + round, "manual:" + round);
            var both = CompletableFuture.allOf(write(notes.newMessage(transaction), names.get(0), 10), write(manuals.newMessage(transaction), names.get(1), 1200));
            if (succeeds(write(notes.newMessage(), "plain:" + round, 10))) {
                decide(List.of("plain:" + round), true);
            }
            decide(names, Biller.end(client, transaction, succeeds(both) && DICE.nextBoolean()));
            notes.closeAsync();
            Thread.sleep(400);
        }
        return null;
    }

    static CompletableFuture<?> write(TypedMessageBuilder<byte[]> message, String name, int size) {
        byte[] filling = new byte[size];
        DICE.nextBytes(filling);
        return message.key("notes/" + name).value((name + "|" + HexFormat.of().formatHex(filling)).getBytes()).sendAsync();
    }

    static void decide(List<String> names, boolean areDue) throws Exception {
        for (String name : names) {
            Biller.note("decided", Map.of("m", name, "is_due", areDue));
        }
        if (areDue) {
            due.addAll(names);
        }
    }

    static void take(String by, byte[] payload) throws Exception {
        String name = nameIn(payload);
        Biller.note("got", Map.of("by", by, "m", name));
        of(read, by).add(name);
    }

    static Void readNotes(Consumer<byte[]> consumer) throws Exception {
        String by = consumer.getSubscription();
        of(read, by);
        for (Message<byte[]> note; ; consumer.acknowledgeAsync(note)) {
            take(by, (note = consumer.receive()).getData());
        }
    }

    static Void viewNotes() throws Exception {
        var auditor = Biller.persist(Biller::connect);
        for (String topic : List.of(NOTES, MANUALS)) {
            for (byte[] payload : Biller.persist(() -> auditor.newTableView().topic(topic).createAsync().get(10, SECONDS)).values()) {
                take("table", payload);
            }
        }
        tryWhatIsNotOffered((PulsarClientImpl) auditor);
        Biller.note("end", Map.of());
        return null;
    }

    static void tryWhatIsNotOffered(PulsarClientImpl auditor) throws Exception {
        var reader = Biller.persist(Biller.subscription(auditor, CLAIMS, "reader", SubscriptionType.Exclusive).subscriptionMode(SubscriptionMode.NonDurable)::subscribe);
        var ack = reader.acknowledgeAsync(reader.receive().getMessageId(), Biller.begin(auditor));
        var send = Biller.producer(auditor, "non-persistent://check/billing/rumours").newMessage(Biller.begin(auditor)).sendAsync();
        for (var attempt : Map.of("a reader's ack", ack, "a send to a non-persistent topic", send).entrySet()) {
            boolean isRefused = !succeeds(attempt.getValue()) && attempt.getValue().isDone();
            Biller.note("tried", Map.of("what", attempt.getKey(), "is_refused", isRefused));
        }
    }
}
