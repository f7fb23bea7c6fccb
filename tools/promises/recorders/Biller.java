import static java.util.concurrent.TimeUnit.*;

import com.fasterxml.jackson.databind.*;
import java.io.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.transaction.Transaction;
import org.apache.pulsar.client.api.transaction.TransactionCoordinatorClientException.InvalidTxnStatusException;
import org.apache.pulsar.client.impl.PulsarClientImpl;

/** Biller ORDERS HISTORY. A billing service that uses transactions, and records what it asks and is told. See ../billing.py. */
public class Biller {
    static final String SCANS = "check/billing/scans";
    static final List<String> BOOKS = List.of("check/billing/invoices", "check/billing/copies");
    static final ObjectMapper JSON = new ObjectMapper();
    static final Set<String> billed = ConcurrentHashMap.newKeySet();
    static JsonNode orders;
    static PrintStream history;
    static volatile boolean isCalm;
    static volatile int scans;

    public static void main(String[] arguments) throws Exception {
        orders = JSON.readTree(new File(arguments[0]));
        history = new PrintStream(new FileOutputStream(arguments[1]), true);
        var threads = Executors.newCachedThreadPool();
        var input = new BufferedReader(new InputStreamReader(System.in));
        var office = persist(Biller::connect);
        threads.submit(() -> scan(office));
        BOOKS.forEach(book -> threads.submit(() -> read(office, book, "accounts")));
        for (String batches : List.of("default", "unmixed", "off")) {
            threads.submit(() -> work(batches));
        }
        input.readLine();
        isCalm = true;
        if (input.readLine() != null) {
            var auditor = persist(Biller::connect);
            for (String book : BOOKS) {
                threads.submit(() -> read(auditor, book, "last"));
                threads.submit(() -> producer(auditor, book).send("end".getBytes()));
            }
            input.readLine();
        }
        Runtime.getRuntime().halt(0);
    }

    static PulsarClient connect() throws Exception {
        var builder = PulsarClient.builder().serviceUrl(orders.get("url").asText()).enableTransaction(true);
        if (orders.hasNonNull("token")) {
            builder.authentication(AuthenticationFactory.token(orders.get("token").asText())).tlsTrustCertsFilePath(orders.get("authority").asText());
        }
        return builder.keepAliveInterval(1, SECONDS).connectionTimeout(1, SECONDS).operationTimeout(5, SECONDS).maxBackoffInterval(200, MILLISECONDS).build();
    }

    static <T> T persist(Callable<T> attempt) throws InterruptedException {
        while (true) {
            try {
                return attempt.call();
            } catch (Exception failure) {
                Thread.sleep(200);
            }
        }
    }

    static Producer<byte[]> producer(PulsarClient client, String topic) throws Exception {
        return persist(() -> client.newProducer().topic(topic).sendTimeout(0, SECONDS).create());
    }

    static Consumer<byte[]> consumer(PulsarClient client, String topic, String name, SubscriptionType type) throws Exception {
        return persist(subscription(client, topic, name, type)::subscribe);
    }

    static ConsumerBuilder<byte[]> subscription(PulsarClient client, String topic, String name, SubscriptionType type) {
        return client.newConsumer().topic(topic).subscriptionName(name).subscriptionType(type).receiverQueueSize(20)
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).negativeAckRedeliveryDelay(200, MILLISECONDS);
    }

    static Transaction begin(PulsarClient client) throws InterruptedException {
        return persist(() -> client.newTransaction().withTransactionTimeout(8, SECONDS).build().get());
    }

    static synchronized void note(String event, Map<String, Object> fields) throws IOException {
        var line = new HashMap<>(fields);
        Instant now = Instant.now();
        line.putAll(Map.of("e", event, "t", now.getEpochSecond() * 1_000_000 + now.getNano() / 1000));
        history.println(JSON.writeValueAsString(line));
    }

    static Void scan(PulsarClient client) throws Exception {
        var producer = producer(client, SCANS);
        while (!isCalm) {
            var receipts = new TreeMap<String, CompletableFuture<?>>();
            for (int more = ThreadLocalRandom.current().nextInt(4); more >= 0; more--) {
                String scan = "scan" + scans++;
                receipts.put(scan, producer.sendAsync(scan.getBytes()));
            }
            for (var receipt : receipts.entrySet()) {
                receipt.getValue().get();
                note("scanned", Map.of("scan", receipt.getKey()));
            }
            Thread.sleep(100);
        }
        while (billed.size() < scans) {
            Thread.sleep(100);
        }
        note("done", Map.of());
        return null;
    }

    static Void read(PulsarClient client, String book, String subscription) throws Exception {
        var consumer = consumer(client, book, subscription, SubscriptionType.Failover);
        for (Message<byte[]> message; ; consumer.acknowledgeAsync(message)) {
            String[] words = new String((message = consumer.receive()).getData()).split(" ");
            if (words.length == 1) {
                note("end", Map.of("book", book, "by", subscription));
                continue;
            }
            note("invoice", Map.of("book", book, "by", subscription, "id", message.getMessageId().toString(), "scan", words[0], "txn", words[1]));
            billed.add(words[0]);
        }
    }

    /** Bills up to three scans at a time. After a failure it bills one, as a worker must whose batches are refused. */
    static Void work(String batches) throws Exception {
        var client = (PulsarClientImpl) persist(Biller::connect);
        var consumer = consumer(client, SCANS, "billing", SubscriptionType.Shared);
        var producers = new ArrayList<Producer<byte[]>>();
        for (String book : BOOKS) {
            var builder = client.newProducer().topic(book).sendTimeout(0, SECONDS).enableBatching(!batches.equals("off"));
            producers.add(persist((batches.equals("unmixed") ? builder.property("unmixed-batches", "true") : builder)::create));
        }
        for (boolean hasFailed = false; ; ) {
            var taken = new ArrayList<>(List.of(consumer.receive()));
            for (int more = hasFailed ? 0 : ThreadLocalRandom.current().nextInt(3); more > 0; more--) {
                Optional.ofNullable(consumer.receive(20, MILLISECONDS)).ifPresent(taken::add);
            }
            Transaction transaction = begin(client);
            String id = transaction.getTxnID().toString();
            var names = taken.stream().map(scan -> new String(scan.getData())).toList();
            var steps = new ArrayList<CompletableFuture<?>>();
            taken.forEach(scan -> steps.add(consumer.acknowledgeAsync(scan.getMessageId(), transaction)));
            producers.forEach(producer -> steps.add(invoice(producer, transaction, names, batches)));
            try {
                CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new)).get(6, SECONDS);
                hasFailed = false;
            } catch (ExecutionException | TimeoutException failure) {
                hasFailed = true;
                taken.forEach(consumer::negativeAcknowledge);
            }
            boolean commits = !hasFailed && (isCalm || ThreadLocalRandom.current().nextInt(10) > 0);
            note("ending", Map.of("txn", id, "scans", names, "commits", commits));
            note("ended", Map.of("txn", id, "scans", names, "commits", end(client, transaction, commits)));
        }
    }

    /** Sends an invoice for each scan, and notes the entries that they were given and the errors that they met. */
    static CompletableFuture<?> invoice(Producer<byte[]> producer, Transaction transaction, List<String> names, String batches) {
        String id = transaction.getTxnID().toString();
        var sends = names.stream().map(name -> producer.newMessage(transaction).value((name + " " + id).getBytes()).sendAsync()).toList();
        return CompletableFuture.allOf(sends.toArray(CompletableFuture[]::new)).whenComplete((nothing, anyFailure) -> {
            List<String> entries = new ArrayList<>(), errors = new ArrayList<>();
            sends.forEach(send -> send.handle((stored, failure) -> failure != null ? errors.add(failure.toString())
                    : entries.add(((MessageIdAdv) stored).getLedgerId() + ":" + ((MessageIdAdv) stored).getEntryId())));
            try {
                note("invoiced", Map.of("txn", id, "batches", batches, "count", names.size(), "entries", entries, "errors", errors));
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    /** Asks until the coordinator has answered. Returns whether the transaction has committed. */
    static boolean end(PulsarClientImpl client, Transaction transaction, boolean commits) throws Exception {
        return persist(() -> {
            try {
                if (commits) {
                    client.getTcClient().commit(transaction.getTxnID());
                } else {
                    client.getTcClient().abort(transaction.getTxnID());
                }
                return commits;
            } catch (InvalidTxnStatusException opposite) {
                return !commits;
            }
        });
    }
}
