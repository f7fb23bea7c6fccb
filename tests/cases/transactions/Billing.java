import static java.util.concurrent.TimeUnit.*;

import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pulsar.client.admin.*;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.transaction.*;
import org.apache.pulsar.client.impl.PulsarClientImpl;

/** Billing METHOD SERVICE_URL. Java's part of the cases of transactions. */
public class Billing {
    static final BufferedReader INPUT = new BufferedReader(new InputStreamReader(System.in));
    static String[] args;

    public static void main(String[] arguments) throws Exception {
        run(Billing.class, arguments);
    }

    static void run(Class<?> cases, String[] arguments) {
        args = arguments;
        try {
            cases.getDeclaredMethod(args[0], PulsarClient.class).invoke(null, connect());
        } catch (Exception failure) {
            failure.printStackTrace();
            verdict(false, String.valueOf(failure.getCause()).replace('\n', ' '));
        }
        Runtime.getRuntime().halt(0);
    }

    static PulsarClient connect() throws Exception {
        return PulsarClient.builder().serviceUrl(args[1]).enableTransaction(true).keepAliveInterval(3, SECONDS)
                .operationTimeout(10, SECONDS).maxBackoffInterval(1, SECONDS).build();
    }

    static Transaction begin(PulsarClient client, int seconds) throws Exception {
        return client.newTransaction().withTransactionTimeout(seconds, SECONDS).build().get();
    }

    static Producer<byte[]> producer(PulsarClient client) throws Exception {
        return client.newProducer().topic("invoices").sendTimeout(0, SECONDS).create();
    }

    static void act(String action) throws IOException {
        System.out.println("DO " + action);
        INPUT.readLine();
    }

    static void verdict(boolean isCorrect, Object seen) {
        System.out.println((isCorrect ? "ok " : "BROKEN ") + seen);
    }

    /** All that a reader gets, up to a plain message that is published now. */
    static List<String> invoices(PulsarClient client) throws Exception {
        producer(client).send("end".getBytes());
        var reader = client.newReader().topic("invoices").startMessageId(MessageId.earliest).create();
        var seen = new ArrayList<String>();
        for (Message<byte[]> next; !seen.contains("end") && (next = reader.readNext(60, SECONDS)) != null; ) {
            seen.add(new String(next.getData()));
        }
        return seen;
    }

    /** Bills until it is killed. */
    static void work(PulsarClient client) throws Exception {
        var scans = client.newConsumer().topic("scans").subscriptionName("billing").subscriptionType(SubscriptionType.Shared)
                .negativeAckRedeliveryDelay(200, MILLISECONDS).subscribe();
        var invoices = client.newProducer().topic("invoices").property("unmixed-batches", "true").sendTimeout(0, SECONDS).create();
        var pool = Executors.newCachedThreadPool();
        pool.invokeAll(Collections.nCopies(16, () -> {
            while (true) {
                var taken = new ArrayList<>(List.of(scans.receive()));
                for (Message<byte[]> more; taken.size() < 10 && (more = scans.receive(0, SECONDS)) != null; ) {
                    taken.add(more);
                }
                try {
                    bill(begin(client, 5), taken, scans, invoices);
                } catch (Exception failure) {
                    taken.forEach(scans::negativeAcknowledge);
                }
            }
        }));
    }

    static void bill(Transaction transaction, List<Message<byte[]>> taken, Consumer<byte[]> scans, Producer<byte[]> invoices) throws Exception {
        var steps = new ArrayList<CompletableFuture<?>>();
        for (var scan : taken) {
            steps.add(scans.acknowledgeAsync(scan.getMessageId(), transaction));
            steps.add(invoices.newMessage(transaction).value(scan.getData()).sendAsync());
        }
        try {
            CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new)).get(10, SECONDS);
        } catch (Exception failure) {
            transaction.abort();
            throw failure;
        }
        (ThreadLocalRandom.current().nextInt(100) == 0 ? transaction.abort() : transaction.commit()).get();
    }

    /** As Flink does: another client commits what the first has sent, after every broker has died. */
    static void commitAfterDeath(PulsarClient client) throws Exception {
        Transaction kept = begin(client, 3 * 3600), dropped = begin(client, 3 * 3600);
        producer(client).newMessage(dropped).value("dropped".getBytes()).send();
        producer(client).newMessage(kept).value("kept".getBytes()).send();
        client.shutdown();
        act("kill");
        act("kill");
        var successor = (PulsarClientImpl) connect();
        successor.getTcClient().commit(kept.getTxnID());
        successor.getTcClient().abort(dropped.getTxnID());
        act("kill");
        successor = (PulsarClientImpl) connect();
        successor.getTcClient().commit(kept.getTxnID());
        var seen = invoices(successor);
        verdict(seen.equals(List.of("kept", "end")), seen);
    }

    /** What comes of committing, in another cluster, a transaction that was open when this one was backed up. */
    static String commitAfterMove(PulsarClient client) throws Exception {
        Transaction done = begin(client, 3600), open = begin(client, 3600);
        producer(client).newMessage(done).value("done".getBytes()).send();
        done.commit().get();
        producer(client).newMessage(open).value("open".getBytes()).send();
        client.shutdown();
        act("move");
        var successor = (PulsarClientImpl) connect();
        var answer = successor.getTcClient().commitAsync(open.getTxnID()).handle((none, failure) -> failure == null ? "committed" : "refused");
        return answer.get() + " " + invoices(successor);
    }

    static void commitAfterRestore(PulsarClient client) throws Exception {
        var seen = commitAfterMove(client);
        verdict(seen.equals("refused [done, end]"), seen);
    }

    static void commitAfterHandOver(PulsarClient client) throws Exception {
        var seen = commitAfterMove(client);
        verdict(seen.equals("committed [done, open, end]"), seen);
    }

    static void retryAfterAbort(PulsarClient client) throws Exception {
        var producer = client.newProducer().topic("invoices").producerName("billing").enableBatching(false).sendTimeout(0, SECONDS).create();
        for (boolean commits : List.of(false, true)) {
            var transaction = begin(client, 3600);
            producer.newMessage(transaction).sequenceId(7).value("invoice".getBytes()).send();
            (commits ? transaction.commit() : transaction.abort()).get();
        }
        var seen = invoices(client);
        verdict(seen.equals(List.of("invoice", "end")), seen);
    }

    static void operatorAborts(PulsarClient client) throws Exception {
        var admin = PulsarAdmin.builder().serviceHttpUrl(args[1]).build().transactions();
        var transaction = begin(client, 3600);
        producer(client).newMessage(transaction).value("stuck".getBytes()).send();
        var id = transaction.getTxnID();
        var seen = new ArrayList<Object>(List.of(
                admin.listTransactionCoordinators().size(),
                admin.getCoordinatorStatsById((int) id.getMostSigBits()).ongoingTxnSize,
                admin.getTransactionBufferStats("invoices").ongoingTxnSize,
                admin.getSlowTransactions(0, MILLISECONDS).get(id.toString()).producedPartitions.keySet()));
        admin.abortTransaction(id);
        seen.addAll(List.of(admin.getTransactionMetadata(id).status, invoices(client), transaction.commit().handle((done, failure) -> failure != null).get()));
        verdict(seen.toString().equals("[16, 1, 1, [invoices], ABORTED, [end], true]"), seen);
    }
}
