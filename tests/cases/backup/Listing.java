import org.apache.pulsar.client.api.*;

/** Listing SERVICE_URL TOPIC SUBSCRIPTION. Prints the ID and text of what is unacked, up to a message that begins with "end". */
public class Listing {
    public static void main(String[] args) throws Exception {
        var consumer = PulsarClient.builder().serviceUrl(args[0]).build().newConsumer().topic(args[1]).subscriptionName(args[2])
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).subscribe();
        for (var message = consumer.receive(); !new String(message.getData()).startsWith("end"); message = consumer.receive()) {
            var id = (MessageIdAdv) message.getMessageId();
            System.out.println(id.getLedgerId() + ":" + id.getEntryId() + " " + new String(message.getData()));
        }
        Runtime.getRuntime().halt(0);
    }
}
