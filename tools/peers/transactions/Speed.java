import static java.util.concurrent.TimeUnit.*;

import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pulsar.client.api.*;

/**
 * Speed SERVICE_URL WORKERS WARM_UP_SECONDS SECONDS. Each worker acks one scan and publishes one invoice in a transaction.
 * Half of the workers share the first of four pairs of topics. At the end the invoices are read, and held against the commits.
 */
public class Speed {
    record Sample(long endedAt, long whole) {}

    static final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    static final Map<String, Integer> failures = new ConcurrentHashMap<>();
    static PulsarClient client;
    static volatile boolean isOver;

    static class Pair {
        final String name = "t" + UUID.randomUUID();
        final Consumer<byte[]> scans = subscribe(name + "-scans"), accounts = subscribe(name + "-invoices");
        final Producer<byte[]> invoices = producer(name + "-invoices");
        final Set<Integer> committed = ConcurrentHashMap.newKeySet(), unsure = ConcurrentHashMap.newKeySet();
        final Semaphore wanted = new Semaphore(2000);

        Pair() throws Exception {}

        Void feed() throws Exception {
            var producer = producer(name + "-scans");
            for (int scan = 0; ; scan++) {
                if (scan % 500 == 0) {
                    wanted.acquire(500);
                }
                producer.sendAsync(ByteBuffer.allocate(256).putInt(scan).array());
            }
        }

        Void work() throws Exception {
            while (!isOver) {
                var scan = scans.receive();
                wanted.release();
                int number = ByteBuffer.wrap(scan.getData()).getInt();
                long began = System.nanoTime();
                var transaction = client.newTransaction().withTransactionTimeout(60, SECONDS).build().get();
                try {
                    var sent = invoices.newMessage(transaction).value(scan.getData()).sendAsync();
                    scans.acknowledgeAsync(scan.getMessageId(), transaction).get();
                    sent.get();
                } catch (ExecutionException failure) {
                    failures.merge(failure.getCause().getClass().getSimpleName(), 1, Integer::sum);
                    transaction.abort();
                    scans.negativeAcknowledge(scan);
                    continue;
                }
                boolean hasCommitted = transaction.commit().handle((done, failure) -> failure == null).get();
                (hasCommitted ? committed : unsure).add(number);
                samples.add(new Sample(System.nanoTime(), System.nanoTime() - began));
            }
            return null;
        }

        /** How many invoices are missing, doubled or uncommitted. */
        long wrong() throws Exception {
            invoices.send(new byte[0]);
            long wrong = 0;
            for (Message<byte[]> invoice; (invoice = accounts.receive(90, SECONDS)) != null && invoice.getData().length > 0; ) {
                int number = ByteBuffer.wrap(invoice.getData()).getInt();
                wrong += committed.remove(number) || unsure.remove(number) ? 0 : 1;
                accounts.acknowledgeAsync(invoice);
            }
            return wrong + committed.size();
        }
    }

    static Producer<byte[]> producer(String topic) throws Exception {
        return client.newProducer().topic(topic).enableBatching(false).sendTimeout(0, SECONDS).create();
    }

    static Consumer<byte[]> subscribe(String topic) throws Exception {
        return client.newConsumer().topic(topic).subscriptionName("s").subscriptionType(SubscriptionType.Shared).subscribe();
    }

    public static void main(String[] args) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        client = PulsarClient.builder().serviceUrl(args[0]).enableTransaction(true).build();
        var pairs = List.of(new Pair(), new Pair(), new Pair(), new Pair());
        var threads = Executors.newCachedThreadPool();
        pairs.forEach(pair -> threads.submit(pair::feed));
        var workers = new ArrayList<Future<Void>>();
        for (int worker = 0; worker < Integer.parseInt(args[1]); worker++) {
            workers.add(threads.submit(pairs.get(worker % 2 == 0 ? 0 : 1 + worker % 3)::work));
        }
        SECONDS.sleep(Integer.parseInt(args[2]));
        System.out.println("measuring");
        samples.clear();
        long from = System.nanoTime();
        SECONDS.sleep(Integer.parseInt(args[3]));
        var taken = List.copyOf(samples);
        long until = System.nanoTime(), last = from, pause = 0, wrong = 0;
        isOver = true;
        for (var worker : workers) {
            worker.get();
        }
        for (long time : taken.stream().mapToLong(Sample::endedAt).sorted().toArray()) {
            pause = Math.max(pause, time - last);
            last = time;
        }
        for (var pair : pairs) {
            wrong += pair.wrong();
        }
        double[] millis = taken.stream().mapToDouble(sample -> sample.whole / 1e6).sorted().toArray();
        System.out.printf("%.0f a second, p50 %.1f ms, p99 %.1f ms, slowest %.0f ms, longest pause %.0f ms, aborted for %s, %d wrong%n",
                millis.length * 1e9 / (until - from), millis[millis.length / 2], millis[millis.length * 99 / 100], millis[millis.length - 1],
                Math.max(pause, until - last) / 1e6, failures, wrong);
        Runtime.getRuntime().halt(0);
    }
}
