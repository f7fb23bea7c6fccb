import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.PulsarClientException.ProducerBusyException;
import org.apache.pulsar.client.api.PulsarClientException.ProducerFencedException;

/** Dead letters, retries, chunks and producers' access modes. */
final class Delivery extends Scenarios {
    Delivery(PulsarClient client) {
        super(client);
    }

    void negativeAcksEndInTheDeadLetterTopic() throws Exception {
        String topic = freshTopic(), dead = freshTopic();
        var policy = DeadLetterPolicy.builder().maxRedeliverCount(2).deadLetterTopic(dead).initialSubscriptionName("billing");
        var builder = consumer(topic, SubscriptionType.Shared).negativeAckRedeliveryDelay(1, TimeUnit.MILLISECONDS);
        try (var consumer = builder.deadLetterPolicy(policy.build()).subscribe()) {
            publish(topic, List.of(7));
            for (int delivery = 0; delivery < 3; delivery++) {
                consumer.negativeAcknowledge(expect(consumer, List.of(7)).get(0));
            }
            try (var reader = reader(dead, MessageId.earliest).create()) {
                expect(reader, List.of(7));
            }
        }
        // Only the initial subscription can hold the message for a consumer that asks for the latest.
        var late = consumer(dead, SubscriptionType.Exclusive).subscriptionInitialPosition(SubscriptionInitialPosition.Latest);
        try (var consumer = late.subscribe()) {
            expect(consumer, List.of(7));
        }
    }

    void aRetriedMessageComesBackThroughTheRetryTopic() throws Exception {
        String topic = freshTopic();
        try (var consumer = consumer(topic, SubscriptionType.Shared).enableRetry(true).subscribe()) {
            publish(topic, List.of(7));
            consumer.reconsumeLater(expect(consumer, List.of(7)).get(0), 100, TimeUnit.MILLISECONDS);
            Check.equal(topic + "-billing-RETRY", expect(consumer, List.of(7)).get(0).getTopicName());
        }
    }

    void aChunkedMessageArrivesWholeAtEveryKindOfSubscription() throws Exception {
        String topic = freshTopic();
        byte[] payload = new byte[12_000_000];
        new Random(1).nextBytes(payload);
        try (var producer = producer(topic).enableChunking(true).create()) {
            producer.newMessage().key("berth").value(payload).send();
        }
        for (var type : SubscriptionType.values()) {
            try (var consumer = consumer(topic, type).subscriptionName(type.name()).subscribe()) {
                Check.that(Arrays.equals(payload, receive(consumer, 1).get(0).getData()), "it changed for " + type);
            }
        }
    }

    void anExclusiveProducerKeepsOthersOutUntilItLeaves() throws Exception {
        String topic = freshTopic();
        var holder = producer(topic).accessMode(ProducerAccessMode.Exclusive).create();
        Check.refused(ProducerFencedException.class, () -> producer(topic).accessMode(ProducerAccessMode.Exclusive).create());
        Check.refused(ProducerBusyException.class, () -> producer(topic).create());
        var waiter = producer(topic).accessMode(ProducerAccessMode.WaitForExclusive).createAsync();
        publish(holder, List.of(0));
        Check.that(!waiter.isDone(), "the waiter did not wait");
        holder.close();
        try (var next = Check.await(waiter)) {
            publish(next, List.of(1));
        }
        expectUnacked(topic, range(0, 2));
    }

    void aFencedProducerStoresNothingMore() throws Exception {
        String topic = freshTopic();
        var fenced = producer(topic).accessMode(ProducerAccessMode.Exclusive).create();
        publish(fenced, List.of(0));
        try (var usurper = producer(topic).accessMode(ProducerAccessMode.ExclusiveWithFencing).create()) {
            Check.refused(ProducerFencedException.class, () -> fenced.send(payload(99)));
            publish(usurper, List.of(1));
        }
        expectUnacked(topic, range(0, 2));
    }
}
