import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Scanner;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.transaction.Transaction;

/** Drops CASE SERVICE_URL IS_CONTROL. Each case ends with the arrival of a message that nothing may drop or hold up. */
public class Drops {
    static final String TOPIC = "persistent://t/n/events";
    static final Scanner DRIVER = new Scanner(System.in);
    static PulsarClient client;
    static Producer<byte[]> producer;
    static boolean isControl;

    public static void main(String[] arguments) throws Exception {
        client = PulsarClient.builder().serviceUrl(arguments[1]).enableTransaction(arguments[0].equals("aborted")).build();
        producer = client.newProducer().topic(TOPIC).enableBatching(false).enableChunking(true).chunkMaxMessageSize(500_000)
                .sendTimeout(0, SECONDS).blockIfQueueFull(true).maxPendingMessages(1000).create();
        isControl = Boolean.parseBoolean(arguments[2]);
        Message<byte[]> message = switch (arguments[0]) {
            case "rate" -> underRate();
            case "stall" -> throughStall();
            case "nack" -> afterNack();
            case "aborted" -> beforeAborted();
            default -> besideHung();
        };
        String key = message == null ? "nothing" : message.getKey();
        System.out.println(key.equals("wanted") ? "ok the message came" : "BROKEN in its place came " + key);
        Runtime.getRuntime().halt(0);
    }

    static Message<byte[]> underRate() throws Exception {
        send("wanted", 14_000_000);
        send("later", 9);
        return consumers().subscribe().receive(200, SECONDS);
    }

    static Message<byte[]> throughStall() throws Exception {
        send("wanted", 40_000_000);
        send("later", 9);
        System.out.println("DO compact");
        DRIVER.nextLine();
        return consumers().readCompacted(true).subscribe().receive(200, SECONDS);
    }

    static Message<byte[]> afterNack() throws Exception {
        Consumer<byte[]> consumer = consumers().subscriptionType(SubscriptionType.Shared).negativeAckRedeliveryDelay(100, MILLISECONDS)
                .subscriptionMode(isControl ? SubscriptionMode.Durable : SubscriptionMode.NonDurable).subscribe();
        send("wanted", 5);
        Message<byte[]> held = consumer.receive();
        for (int count = 0; count < 80; count++) {
            send("later", 100_000);
            consumer.acknowledge(consumer.receive());
            Thread.sleep(100);
        }
        Thread.sleep(15_000);
        consumer.negativeAcknowledge(held);
        return consumer.receive(20, SECONDS);
    }

    static Message<byte[]> beforeAborted() throws Exception {
        Consumer<byte[]> consumer = consumers().subscribe();
        send("wanted", 6_000_000);
        if (!isControl) {
            Transaction transaction = client.newTransaction().build().get();
            producer.newMessage(transaction).value(new byte[1]).send();
            transaction.abort().get();
        }
        consumer.acknowledge(consumer.receive());
        Thread.sleep(15_000);
        return client.newReader().topic(TOPIC).startMessageId(MessageId.earliest).create().readNext(20, SECONDS);
    }

    static Message<byte[]> besideHung() throws Exception {
        int slot = org.apache.pulsar.common.util.Murmur3_32Hash.getInstance().makeHash("wanted".getBytes()) % 65536;
        Consumer<byte[]> healthy = worker(Range.of(slot, slot)), hung = worker(Range.of(0, slot - 1), Range.of(slot + 1, 65535));
        flood(2000);
        if (!isControl) hung.negativeAcknowledge(hung.receive());
        Thread.sleep(2000);
        flood(15_000);
        send("wanted", 1);
        return healthy.receive(30, SECONDS);
    }

    static Consumer<byte[]> worker(Range... slots) throws Exception {
        return consumers().subscriptionType(SubscriptionType.Key_Shared).keySharedPolicy(KeySharedPolicy.stickyHashRange().ranges(slots))
                .negativeAckRedeliveryDelay(100, MILLISECONDS).subscribe();
    }

    static void flood(int messages) throws Exception {
        for (int count = 0; count < messages; count++) producer.newMessage().key("hung").value(new byte[1]).sendAsync();
        producer.flush();
    }

    static ConsumerBuilder<byte[]> consumers() {
        return client.newConsumer().topic(TOPIC).subscriptionName("billing").subscriptionInitialPosition(SubscriptionInitialPosition.Earliest);
    }

    static void send(String key, int bytes) throws Exception {
        producer.newMessage().key(key).value(new byte[bytes]).send();
    }
}
