import java.util.List;
import org.apache.pulsar.client.api.*;

/** The harness gives the namespace a short time to live. */
final class Expiry extends Scenarios {
    Expiry(PulsarClient client) {
        super(client);
    }

    void aSubscriptionSkipsWhatHasOutlivedItsTime() throws Exception {
        String topic = freshTopic();
        consumer(topic, SubscriptionType.Exclusive).subscribe().close();
        publish(topic, List.of(0));
        Check.eventually("the unacked message has expired", () -> {
            try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
                publish(topic, List.of(1));
                return number(receive(consumer, 1).get(0)) == 1;
            }
        });
    }
}
