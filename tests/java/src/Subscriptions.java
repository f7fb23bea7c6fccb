import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.PulsarClientException.ConsumerBusyException;
import org.apache.pulsar.client.impl.ConsumerImpl;

final class Subscriptions extends Scenarios {
    Subscriptions(PulsarClient client) {
        super(client);
    }

    void exclusiveAdmitsOneConsumerAtATime() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 5));
        try (var first = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            Check.refused(ConsumerBusyException.class, () -> consumer(topic, SubscriptionType.Exclusive).subscribe());
            Check.refused(ConsumerBusyException.class, () -> consumer(topic, SubscriptionType.Shared).subscribe());
            expect(first, range(0, 5));
        }
        expectUnacked(topic, range(0, 5));
    }

    void failoverHandsWhatIsUnackedToTheStandby() throws Exception {
        String topic = freshTopic();
        var active = consumer(topic, SubscriptionType.Failover).consumerName("a").subscribe();
        try (var standby = consumer(topic, SubscriptionType.Failover).consumerName("b").subscribe()) {
            publish(topic, range(0, 20));
            active.acknowledgeCumulative(expect(active, range(0, 20)).get(11));
            active.close();
            expect(standby, range(12, 20));
        }
    }

    void sharedGivesEachMessageToOneConsumer() throws Exception {
        String topic = freshTopic();
        var builder = consumer(topic, SubscriptionType.Shared).receiverQueueSize(10);
        try (var a = builder.subscribe(); var b = builder.subscribe()) {
            publish(topic, range(0, 200));
            var shares = receiveBetween(List.of(a, b), 200);
            Check.that(shares.stream().noneMatch(List::isEmpty), "a consumer got nothing");
            Check.equal(range(0, 200), sorted(shares));
        }
    }

    void sharedPassesOnWhatALeaverHeld() throws Exception {
        String topic = freshTopic();
        var leaver = consumer(topic, SubscriptionType.Shared).subscribe();
        publish(topic, range(0, 10));
        leaver.acknowledge(expect(leaver, range(0, 10)).get(0));
        try (var stayer = consumer(topic, SubscriptionType.Shared).subscribe()) {
            leaver.close();
            Check.equal(range(1, 10), sorted(List.of(receive(stayer, 9))));
        }
    }

    void keySharedKeepsEachKeyInOrderOnOneConsumer() throws Exception {
        String topic = freshTopic();
        var builder = consumer(topic, SubscriptionType.Key_Shared);
        try (var a = builder.subscribe(); var b = builder.subscribe(); var producer = producer(topic).create()) {
            range(0, 400).forEach(n -> producer.newMessage().key("ship-" + n % 100).value(payload(n)).sendAsync());
            var shares = receiveBetween(List.of(a, b), 400);
            Check.equal(range(0, 400), sorted(shares));
            for (var share : shares) {
                Check.that(!share.isEmpty(), "a consumer got no key");
                var byKey = new HashMap<Integer, List<Integer>>();
                numbers(share).forEach(n -> byKey.computeIfAbsent(n % 100, key -> new ArrayList<>()).add(n));
                byKey.forEach((key, got) -> Check.equal(List.of(key, key + 100, key + 200, key + 300), got));
            }
        }
    }

    void aConsumerGetsNoMoreThanItsPermits() throws Exception {
        String topic = freshTopic();
        try (var idle = consumer(topic, SubscriptionType.Shared).receiverQueueSize(5).subscribe()) {
            publish(topic, range(0, 100));
            Check.eventually("the idle consumer's queue is full", () -> queued(idle) >= 5);
            try (var busy = consumer(topic, SubscriptionType.Shared).receiverQueueSize(4).subscribe()) {
                Check.equal(range(5, 100), sorted(List.of(receive(busy, 95))));
                Check.equal(5, queued(idle));
            }
        }
    }

    private static int queued(Consumer<byte[]> consumer) {
        return ((ConsumerImpl<byte[]>) consumer).numMessagesInQueue();
    }

    void eachSubscriptionKeepsItsOwnPlace() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 5));
        var latest = consumer(topic, SubscriptionType.Exclusive)
                .subscriptionName("late")
                .subscriptionInitialPosition(SubscriptionInitialPosition.Latest);
        try (var late = latest.subscribe()) {
            publish(topic, range(5, 10));
            late.acknowledgeCumulative(expect(late, range(5, 10)).get(4));
        }
        expectUnacked(topic, range(0, 10));
    }

    void unsubscribingForgetsTheAcks() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 5));
        var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe();
        consumer.acknowledgeCumulative(expect(consumer, range(0, 5)).get(4));
        consumer.unsubscribe();
        expectUnacked(topic, range(0, 5));
    }

    void unsubscribingIsRefusedWhileOthersConsume() throws Exception {
        var builder = consumer(freshTopic(), SubscriptionType.Shared);
        try (var a = builder.subscribe(); var b = builder.subscribe()) {
            Check.refused(PulsarClientException.class, a::unsubscribe);
            Check.that(b.isConnected(), "the other consumer was dropped");
        }
    }

    /** What each of the consumers got, once they have {@code count} messages between them. */
    private static List<List<Message<byte[]>>> receiveBetween(List<Consumer<byte[]>> consumers, int count) throws Exception {
        List<List<Message<byte[]>>> shares = new ArrayList<>();
        consumers.forEach(consumer -> shares.add(new ArrayList<>()));
        Check.eventually(count + " messages have come", () -> {
            for (int i = 0; i < consumers.size(); i++) {
                Message<byte[]> message = consumers.get(i).receive(0, TimeUnit.SECONDS);
                if (message != null) {
                    shares.get(i).add(message);
                }
            }
            return shares.stream().mapToInt(List::size).sum() >= count;
        });
        return shares;
    }

    private static List<Integer> sorted(List<List<Message<byte[]>>> shares) {
        return shares.stream().flatMap(List::stream).map(Scenarios::number).sorted().toList();
    }
}
