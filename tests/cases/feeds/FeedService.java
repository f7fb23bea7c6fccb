import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.zip.CRC32;
import org.apache.pulsar.client.api.*;

/** FeedService URL FEED TYPE: one instance of a service, as service.py is. */
public class FeedService {
    public static void main(String[] args) throws Exception {
        PulsarClient client = PulsarClient.builder().serviceUrl(args[0]).maxBackoffInterval(500, MILLISECONDS).build();
        Consumer<byte[]> consumer = client.newConsumer().topic(args[1]).subscriptionName("java")
                .subscriptionType(SubscriptionType.valueOf(args[2]))
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).subscribe();
        System.out.print("subscribed\n");
        while (true) {
            Message<byte[]> message = consumer.receive();
            CRC32 checksum = new CRC32();
            checksum.update(message.getData());
            String label = new String(message.getData(), ISO_8859_1).split(" ")[0];
            System.out.print("got " + label + " " + message.getProducerName() + " " + checksum.getValue() + "\n");
            consumer.acknowledgeAsync(message);
        }
    }
}
