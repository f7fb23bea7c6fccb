import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.api.*;

final class Acks extends Scenarios {
    Acks(PulsarClient client) {
        super(client);
    }

    void individualAcksLeaveTheirHoles() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 10));
        ackAllBut(topic, 10, List.of(0, 3, 4, 8));
        expectUnacked(topic, List.of(0, 3, 4, 8));
    }

    void batchIndexAcksLeaveTheRestOfTheBatch() throws Exception {
        String topic = freshTopic();
        try (var producer = batchingProducer(topic, 100).create()) {
            publish(producer, range(0, 300));
        }
        ackAllBut(topic, 300, List.of(1, 63, 64, 99, 200));
        expectUnacked(topic, List.of(1, 63, 64, 99, 200));
    }

    private void ackAllBut(String topic, int count, List<Integer> kept) throws Exception {
        try (var consumer = consumer(topic, SubscriptionType.Shared).subscribe()) {
            var acked = expect(consumer, range(0, count)).stream().filter(message -> !kept.contains(number(message)));
            for (var receipt : acked.map(consumer::acknowledgeAsync).toList()) {
                Check.await(receipt);
            }
        }
    }

    void aCumulativeAckCoversAllBeforeIt() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 10));
        ackUpTo(topic, 6);
        expectUnacked(topic, range(7, 10));
    }

    void aCumulativeAckMayEndInsideABatch() throws Exception {
        String topic = freshTopic();
        try (var producer = batchingProducer(topic, 5).create()) {
            publish(producer, range(0, 15));
        }
        ackUpTo(topic, 6);
        expectUnacked(topic, range(7, 15));
    }

    private void ackUpTo(String topic, int last) throws Exception {
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            consumer.acknowledgeCumulative(expect(consumer, range(0, last + 1)).get(last));
        }
    }

    void acksWithoutReceiptsCountToo() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 3));
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).isAckReceiptEnabled(false).subscribe()) {
            consumer.acknowledge(expect(consumer, range(0, 3)).get(1));
        }
        expectUnacked(topic, List.of(0, 2));
    }

    void aNegativeAckBringsTheMessageBackAndIsCounted() throws Exception {
        for (var type : List.of(SubscriptionType.Shared, SubscriptionType.Key_Shared)) {
            String topic = freshTopic();
            try (var consumer = consumer(topic, type).negativeAckRedeliveryDelay(1, TimeUnit.MILLISECONDS).subscribe()) {
                publish(topic, List.of(7));
                for (int redeliveries = 0; redeliveries < 4; redeliveries++) {
                    Message<byte[]> message = expect(consumer, List.of(7)).get(0);
                    Check.equal(redeliveries, message.getRedeliveryCount());
                    consumer.negativeAcknowledge(message);
                }
            }
        }
    }

    void redeliveryRewindsToWhatIsUnacked() throws Exception {
        String topic = freshTopic();
        publish(topic, range(0, 5));
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            consumer.acknowledge(expect(consumer, range(0, 5)).get(2));
            consumer.redeliverUnacknowledgedMessages();
            expect(consumer, List.of(0, 1, 3, 4));
        }
    }
}
