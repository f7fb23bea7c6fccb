import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The load that `compare` steers, by one command on each line of the standard input. Each is answered with the counts so far.
 * Latencies are timed from when a message was due, and consumers check each producer's order in each partition.
 */
public final class Load {
    /** What a producer without a rate keeps in flight. */
    private static final int WINDOW_BYTES = 16 << 20;

    /** A histogram of microseconds, with buckets 2% apart. */
    private static final class Times {
        private final AtomicLongArray counts = new AtomicLongArray(1000);

        void add(long nanos) {
            counts.incrementAndGet((int) Math.min(999, Math.log(Math.max(1, nanos / 1000.0)) * 50));
        }

        /** The time that this part of them exceeds. */
        double millisAbove(double part) {
            long left = (long) (IntStream.range(0, 1000).mapToLong(counts::get).sum() * part);
            for (int bucket = 999; bucket >= 0; bucket--) {
                if ((left -= counts.get(bucket)) < 0) return Math.exp((bucket + 0.5) / 50) / 1000;
            }
            return 0;
        }
    }

    private final Clients clients;
    private final LongAdder sent = new LongAdder(), acked = new LongAdder(), got = new LongAdder(), errors = new LongAdder();
    private final List<Clients.Sender> senders = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile Times publishes = new Times();
    private volatile boolean isSending;
    private Clients.Shape shape;
    private long[] lastSent;

    private Load(Clients clients) {
        this.clients = clients;
    }

    private void open(Clients.Shape shape, int producers) throws Exception {
        clients.close();
        senders.clear();
        List.of(sent, acked, got, errors).forEach(LongAdder::reset);
        this.shape = shape;
        lastSent = new long[producers];
        clients.create(shape);
        while (senders.size() < producers) senders.add(clients.produce(shape));
    }

    private Consumer<byte[]> checker() {
        long[] last = new long[senders.size()];
        return body -> {
            var head = ByteBuffer.wrap(body);
            int producer = head.getInt();
            long number = head.getLong();
            if (number <= last[producer]) errors.increment();
            last[producer] = number;
            got.increment();
        };
    }

    private void consume(int count) throws Exception {
        var checkers = IntStream.range(0, shape.partitions()).mapToObj(partition -> checker()).toList();
        for (int first = 0; first < Math.min(count, shape.partitions()); first++) {
            var own = IntStream.iterate(first, it -> it < shape.partitions(), it -> it + count).boxed().toList();
            clients.consume(shape, own, checkers);
        }
    }

    /** Each producer sends its part of `rate` messages a second, or as fast as it can if that is zero, and at most of `count`. */
    private void start(double rate, long count) {
        isSending = true;
        for (int index = 0; index < senders.size(); index++) {
            int producer = index;
            threads.add(new Thread(() -> send(producer, rate > 0 ? 1e9 * senders.size() / rate : 0, count / senders.size())));
        }
        threads.forEach(Thread::start);
    }

    private void send(int producer, double gapNanos, long count) {
        byte[] noise = new byte[shape.bytes()];
        new Random(producer).nextBytes(noise);
        var window = new Semaphore(gapNanos > 0 ? Integer.MAX_VALUE : WINDOW_BYTES / shape.bytes());
        long began = System.nanoTime() + (long) (gapNanos * producer / senders.size());
        for (long step = 0; isSending && step < count; step++) {
            window.acquireUninterruptibly();
            long due = gapNanos > 0 ? began + (long) (step * gapNanos) : System.nanoTime();
            for (long wait; (wait = due - System.nanoTime()) > 0;) LockSupport.parkNanos(wait);
            byte[] body = noise.clone();
            ByteBuffer.wrap(body).putInt(producer).putLong(++lastSent[producer]);
            boolean isTimed = gapNanos > 1e6 || step % 8 == 0;
            sent.increment();
            senders.get(producer).send(body, isAcked -> {
                if (isTimed) publishes.add(System.nanoTime() - due);
                (isAcked ? acked : errors).increment();
                window.release();
            });
        }
    }

    private void stop() throws InterruptedException {
        isSending = false;
        for (Thread thread : threads) thread.join();
        threads.clear();
    }

    private void obey(String[] words) throws Exception {
        switch (words[0]) {
            case "open" -> open(new Clients.Shape(words[1], Integer.parseInt(words[2]), Integer.parseInt(words[3]),
                Boolean.parseBoolean(words[4])), Integer.parseInt(words[5]));
            case "consume" -> consume(Integer.parseInt(words[1]));
            case "start" -> start(Double.parseDouble(words[1]), Long.parseLong(words[2]));
            case "stop" -> stop();
            case "reset" -> publishes = new Times();
            case "look" -> { }
            default -> throw new IllegalArgumentException(words[0]);
        }
        System.out.printf(Locale.ROOT, "{\"sent\":%d,\"acked\":%d,\"got\":%d,\"errors\":%d,\"p99\":%.3f,\"max\":%.3f}%n",
            sent.sum(), acked.sum(), got.sum(), errors.sum(), publishes.millisAbove(0.01), publishes.millisAbove(0));
    }

    /** Its arguments are `pulsar URL ADMIN_URL`, or `kafka ADDRESS SYNCS`. */
    public static void main(String[] args) throws Exception {
        var load = new Load(args[0].equals("kafka") ? new KafkaClients(args[1], Boolean.parseBoolean(args[2])) : new PulsarClients(args[1], args[2]));
        var input = new BufferedReader(new InputStreamReader(System.in));
        try {
            for (String line; (line = input.readLine()) != null;) load.obey(line.split(" "));
        } catch (Exception error) {
            error.printStackTrace();
        }
        // The clients' threads would keep it running.
        System.exit(0);
    }
}
