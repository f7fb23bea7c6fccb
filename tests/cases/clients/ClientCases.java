import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.pulsar.client.api.*;

/** The cases that need the Java client: ClientCases CASE SERVICE_URL. cases.py runs it, and causes the faults. */
@SuppressWarnings("unchecked")
public class ClientCases extends TopicCases {
    static final int LARGE = 12_000_000;
    static String serviceUrl;

    public static void main(String[] args) {
        try {
            serviceUrl = args[1];
            client = PulsarClient.builder().serviceUrl(serviceUrl).ioThreads(2).listenerThreads(4).build();
            System.out.println(ClientCases.class.getDeclaredMethod(args[0]).invoke(null));
        } catch (Exception error) {
            error.printStackTrace();
            System.out.println("ERROR " + Objects.requireNonNullElse(error.getCause(), error));
        }
        Runtime.getRuntime().halt(0);
    }

    /** It subscribes to a pattern when etcd has just gone, and again when the brokers have noticed that. */
    static String patternThroughAnOutage() throws Exception {
        client.newProducer().topic(TOPIC).create().send(new byte[1]);
        cause("fail");
        var subscribes = new ArrayList<CompletableFuture<Consumer<byte[]>>>();
        for (String name : List.of("early", "late")) {
            var builder = client.newConsumer().topicsPattern(TOPIC + ".*").subscriptionName(name);
            subscribes.add(builder.subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).subscribeAsync());
            Thread.sleep(4000);
        }
        cause("heal");
        try {
            int served = 0;
            for (var subscribe : subscribes) served += subscribe.get().receive(30, SECONDS) == null ? 0 : 1;
            return verdict(served == 2, served + " of 2 consumers got the message");
        } catch (ExecutionException error) {
            return verdict(false, "the subscribe raised " + error.getCause());
        }
    }

    /** It takes 260 ms over each of its first 500 messages. Control: it takes no time. */
    static String slowConsumer() throws Exception {
        int small = 0, large = 0;
        for (int life = 0; life < 2; life++) {
            try (var consumer = bytes(SubscriptionType.Shared).subscribe()) {
                for (Message<byte[]> message; (message = consumer.receive(5, SECONDS)) != null; consumer.acknowledge(message)) {
                    if (message.size() > 100) large++;
                    else if (++small <= 500 && !CONTROL) Thread.sleep(260);
                }
            }
        }
        return verdict(large > 0, "it and its successor got " + small + " small messages and " + large + " of 1 large");
    }

    /** A second consumer joins while the first has a part of a large message. Control: it joins before. */
    static String keySharedJoin() throws Exception {
        var consumers = new ArrayList<Consumer<byte[]>>();
        // Of two consumers, the names decide which has a key. So it moves on one of the two subscriptions.
        for (String names : List.of("ab", "ba")) {
            var builder = bytes(SubscriptionType.Key_Shared);
            if (names.equals("ba") && !CONTROL) cause("begin");
            consumers.add(builder.clone().subscriptionName("one").consumerName(names.substring(0, 1)).subscribe());
            consumers.add(builder.clone().subscriptionName("two").consumerName(names.substring(1)).subscribe());
        }
        if (CONTROL) cause("begin");
        cause("finish");
        long start = System.nanoTime(), seconds = 0;
        int large = 0, last = 0;
        for (; last < 2 && seconds < 135; Thread.sleep(100)) {
            for (var consumer : consumers) {
                for (Message<byte[]> message; (message = consumer.receive(1, MILLISECONDS)) != null; consumer.acknowledge(message)) {
                    if (message.size() > 100) large++;
                    if (new String(message.getData()).equals("last")) last++;
                }
            }
            seconds = (System.nanoTime() - start) / 1_000_000_000;
        }
        Thread.sleep(1000);
        return verdict(large == 2 && seconds < 30, large + " of 2 subscriptions got the large message, and " + last + " had the key's next one after " + seconds + " s");
    }

    /** It has read one of four large messages when its topic is unloaded. Control: it has read all. */
    static String readerOfChunks() throws Exception {
        var producer = chunking();
        for (int number = 0; number < 4; number++) producer.send(payload(number, LARGE));
        var reader = client.newReader().topic(TOPIC).startMessageId(MessageId.earliest).create();
        var read = new ArrayList<Integer>();
        for (Message<byte[]> message; (message = reader.readNext(8, SECONDS)) != null; ) {
            read.add(number(message));
            if (read.size() == (CONTROL ? 4 : 1)) {
                Thread.sleep(2000);
                cause("unload");
                Thread.sleep(3000);
            }
        }
        return verdict(read.equals(List.of(0, 1, 2, 3)), "it read " + read);
    }

    /** The consumer restarts after each cumulative ack, until it has had the last message. */
    static String cumulativeAckOverChunks() throws Exception {
        var large = new TreeSet<Integer>();
        for (int life = 0; life < 500; life++) {
            try (var consumer = bytes(SubscriptionType.Failover).receiverQueueSize(2).subscribe()) {
                var message = consumer.receive(8, SECONDS);
                if (message == null) break;
                if (message.size() > 100) large.add(number(message));
                consumer.acknowledgeCumulative(message);
            }
        }
        return verdict(large.size() == 4, "it got " + large.size() + " of 4 large messages");
    }

    /** See through_breaks in cases.py. */
    static String chunksThroughBreaks() throws Exception {
        var outcomes = new ArrayList<String>();
        for (boolean isReader : List.of(true, false)) {
            var reader = !isReader ? null : client.newReader().topic(TOPIC).startMessageId(MessageId.earliest).receiverQueueSize(2).create();
            var consumer = isReader ? null : bytes(SubscriptionType.Failover).receiverQueueSize(2).subscribe();
            var ids = new LinkedHashMap<Integer, MessageId>();
            while (!ids.containsKey(11)) {
                var message = isReader ? reader.readNext(15, SECONDS) : consumer.receive(15, SECONDS);
                if (message == null) break;
                if (!isReader) consumer.acknowledgeCumulativeAsync(message);
                if (message.size() == 4_000_000 && ids.putIfAbsent((int) message.getData()[0], message.getMessageId()) == null) cause("cut");
            }
            (isReader ? reader : consumer).close();
            int found = 0;
            for (boolean seeks : ids.containsKey(5) ? List.of(true, false) : List.<Boolean>of()) {
                var again = client.newReader().topic(TOPIC).startMessageId(seeks ? MessageId.earliest : ids.get(5)).startMessageIdInclusive().create();
                if (seeks) again.seek(ids.get(5));
                var message = again.readNext(15, SECONDS);
                while (message != null && message.getData()[0] != 5) message = again.readNext(15, SECONDS);
                if (message != null) found++;
                again.close();
            }
            outcomes.add(ids.keySet() + " " + found);
        }
        var right = "[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11] 2";
        return verdict(outcomes.equals(List.of(right, right)), "they got, and found the sixth again in so many of 2 ways: " + outcomes);
    }

    /** A large message is not acked in time on a partitioned topic. Control: it is small. */
    static String ackTimeoutOfChunks() throws Exception {
        var consumer = bytes(SubscriptionType.Shared).ackTimeout(1, SECONDS).subscribe();
        chunking().send(payload(0, CONTROL ? 10 : LARGE));
        consumer.receive(10, SECONDS).size();
        boolean came = consumer.receive(20, SECONDS) != null;
        return verdict(came, "it " + (came ? "came again" : "did not come again in 20 s"));
    }

    /** A Failover consumer has had an ack timeout, and then its pattern finds a new topic. Control: it acked in time. */
    static String newTopicAfterTimeout() throws Exception {
        var producer = producer(TOPIC + "-old");
        var consumer = client.newConsumer(Schema.INT32).topicsPattern(TOPIC + ".*").subscriptionName("billing").ackTimeout(1, SECONDS)
                .subscriptionType(SubscriptionType.Failover).subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).subscribe();
        producer.send(1);
        if (!CONTROL) consumer.receive(10, SECONDS);
        consumer.acknowledge(consumer.receive(10, SECONDS));
        producer(TOPIC + "-new").send(2);
        boolean came = comes(consumer, 2);
        if (!came) {
            cause("unload");
            came = comes(consumer, 2);
        }
        return verdict(came, "the new topic's message " + (came ? "came" : "did not come in 50 s, despite an unload"));
    }

    /** Waits 25 s for it. An earlier message may come again first, if its topic has moved before its ack arrived. */
    static boolean comes(Consumer<Integer> consumer, int value) throws Exception {
        for (Message<Integer> message; (message = consumer.receive(25, SECONDS)) != null; consumer.acknowledge(message)) {
            if (message.getValue() == value) return true;
        }
        return false;
    }

    /** The consumer finds a new partition while storage is paused, so its subscribe times out. Control: nothing is paused. */
    static String newPartitionTimesOut() throws Exception {
        var patient = client;
        client = PulsarClient.builder().serviceUrl(serviceUrl).operationTimeout(5, SECONDS).build();
        var consumer = consumer(TOPIC, SubscriptionType.Failover).autoUpdatePartitionsInterval(10, SECONDS).subscribe();
        client = patient;
        cause("grow");
        if (!CONTROL) cause("pause");
        producer(TOPIC + "-partition-1").send(1);
        boolean came = consumer.receive(35, SECONDS) != null;
        return verdict(came, "the new partition's message " + (came ? "came" : "did not come in 35 s"));
    }

    /** A consumer without a queue waits in receiveAsync while its topic is unloaded. Control: it waits in receive. */
    static String zeroQueueAsync() throws Exception {
        var consumer = consumer(TOPIC, SubscriptionType.Shared).receiverQueueSize(0).subscribe();
        Future<?> receive = CONTROL ? Executors.newSingleThreadExecutor().submit(() -> consumer.receive()) : consumer.receiveAsync();
        Thread.sleep(500);
        cause("unload");
        producer(TOPIC).send(1);
        await(receive::isDone, 30);
        return verdict(receive.isDone(), "the message " + (receive.isDone() ? "came" : "did not come in 30 s"));
    }

    /** A topic moves while every disk is slow, and the application closes two consumers a second. Control: it closes none. */
    static String closesWhileReconnecting() throws Exception {
        var consumers = new ArrayList<Consumer<Integer>>();
        var producers = new ArrayList<Producer<Integer>>();
        for (int count = 0; count < 70; count++) consumers.add(consumer(TOPIC, SubscriptionType.Shared).subscribe());
        for (int count = 0; count < 8; count++) producers.add(producer(TOPIC));
        cause("slow");
        cause("unload");
        await(() -> producers.stream().noneMatch(Producer::isConnected), 30);
        var sends = producers.stream().map(producer -> producer.sendAsync(1)).toList();
        for (var consumer : consumers) {
            if (sends.stream().allMatch(Future::isDone)) break;
            if (!CONTROL) consumer.closeAsync();
            Thread.sleep(500);
        }
        long waiting = sends.stream().filter(send -> !send.isDone()).count();
        return verdict(waiting == 0, waiting + " of 8 producers had no receipt after 35 s");
    }

    /** A cumulative ack asks for a receipt while no storage node runs. Control: acks are not grouped. */
    static String cumulativeReceipt() throws Exception {
        var builder = consumer(TOPIC, SubscriptionType.Failover).isAckReceiptEnabled(true);
        var consumer = (CONTROL ? builder.acknowledgmentGroupTime(0, SECONDS) : builder).subscribe();
        producer(TOPIC).send(1);
        var message = consumer.receive(10, SECONDS);
        cause("hold");
        var ack = consumer.acknowledgeCumulativeAsync(message);
        await(ack::isDone, 10);
        boolean succeeded = ack.isDone() && !ack.isCompletedExceptionally();
        return verdict(!succeeded, "with all storage nodes paused, the ack " + (succeeded ? "succeeded" : "waited"));
    }

    /** Table views are opened and closed while their topic is unloaded again and again. Control: it is not. */
    static String tableView() throws Exception {
        var producer = client.newProducer(Schema.INT32).topic(TOPIC).create();
        for (int number = 0; number < 200; number++) producer.newMessage().key("k" + number % 50).value(number).sendAsync();
        producer.flush();
        var faults = inBackground(() -> {
            for (int round = 0; round < 70; round++) {
                Thread.sleep(400);
                if (!CONTROL) cause("unload");
            }
            return null;
        });
        AtomicInteger opened = new AtomicInteger(), failed = new AtomicInteger(), wrong = new AtomicInteger(), hung = new AtomicInteger();
        var openers = new ArrayList<Future<Void>>();
        for (int thread = 0; thread < 8; thread++) openers.add(inBackground(() -> {
            while (!faults.isDone()) {
                try {
                    var view = client.newTableViewBuilder(Schema.INT32).topic(TOPIC).createAsync().get(70, SECONDS);
                    int sum = view.values().stream().mapToInt(it -> it).sum();
                    (sum == (150 + 199) * 25 ? opened : wrong).incrementAndGet();
                    view.closeAsync();
                } catch (ExecutionException error) {
                    failed.incrementAndGet();
                } catch (TimeoutException error) {
                    hung.incrementAndGet();
                }
                Thread.sleep(5);
            }
            return null;
        }));
        for (var opener : openers) opener.get();
        return verdict(wrong.get() + hung.get() == 0, opened + " views were right, " + wrong + " wrong, " + failed + " failed, and " + hung + " hung for 70 s");
    }

    static ConsumerBuilder<byte[]> bytes(SubscriptionType type) {
        return client.newConsumer().topic(TOPIC).subscriptionName("billing").subscriptionType(type)
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest);
    }

    static Producer<byte[]> chunking() throws Exception {
        return client.newProducer().topic(TOPIC).enableBatching(false).enableChunking(true).blockIfQueueFull(true).create();
    }

    static byte[] payload(int number, int size) {
        return ByteBuffer.allocate(size).putInt(number).array();
    }

    static int number(Message<byte[]> message) {
        return ByteBuffer.wrap(message.getData()).getInt();
    }
}
