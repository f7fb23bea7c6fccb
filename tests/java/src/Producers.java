import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.PulsarClientException.ProducerBusyException;

final class Producers extends Administered {
    Producers(PulsarClient client) throws Exception {
        super(client);
    }

    void unbatchedMessagesArriveInOrderUnderTheirIds() throws Exception {
        String topic = freshTopic();
        roundTrip(topic, producer(topic));
    }

    void batchedMessagesArriveInOrderUnderTheirIds() throws Exception {
        String topic = freshTopic();
        roundTrip(topic, batchingProducer(topic, 7));
    }

    void everyCompressionPassesThrough() throws Exception {
        for (CompressionType compression : CompressionType.values()) {
            String single = freshTopic(), batched = freshTopic();
            roundTrip(single, producer(single).compressionType(compression).compressionMinMsgBodySize(0));
            roundTrip(batched, batchingProducer(batched, 7).compressionType(compression).compressionMinMsgBodySize(0));
        }
    }

    private void roundTrip(String topic, ProducerBuilder<byte[]> builder) throws Exception {
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe(); var producer = builder.create()) {
            List<MessageId> ids = publish(producer, range(0, 300));
            var messages = expect(consumer, range(0, 300));
            for (int i = 0; i < ids.size(); i++) {
                Check.equal(0, ids.get(i).compareTo(messages.get(i).getMessageId()));
                Check.that(i == 0 || ids.get(i - 1).compareTo(ids.get(i)) < 0, "IDs must rise: " + ids);
            }
        }
    }

    void metadataAndPayloadsOfEverySizeArriveUnchanged() throws Exception {
        String topic = freshTopic();
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe();
                var producer = producer(topic).producerName("crane").create()) {
            for (int size : new int[] {0, 1, 70_000, 5_000_000}) {
                byte[] payload = new byte[size];
                new Random(size).nextBytes(payload);
                producer.newMessage().key("berth").property("ship", "Ada").eventTime(42).value(payload).send();
                Message<byte[]> message = receive(consumer, 1).get(0);
                Check.that(Arrays.equals(payload, message.getData()), "a payload of " + size + " bytes changed");
                Check.equal(
                        List.of("crane", "berth", Map.of("ship", "Ada"), 42L),
                        List.of(message.getProducerName(), message.getKey(), message.getProperties(), message.getEventTime()));
            }
        }
    }

    void producersComeAndGo() throws Exception {
        String topic = freshTopic();
        for (int number : range(0, 10)) {
            try (var producer = producer(topic).producerName("crane").create()) {
                Check.equal(-1L, producer.getLastSequenceId());
                producer.send(payload(number));
            }
        }
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            // The caller counts what is published, so no further message may mark the end.
            var tenth = expect(consumer, range(0, 10)).get(9).getMessageId();
            Check.that(consumer.getLastMessageIds().get(0).compareTo(tenth) == 0, "more than ten are stored");
        }
    }

    void aReturningProducerIsToldItsLastSequenceId() throws Exception {
        String topic = freshTopic();
        admin.topics().createNonPartitionedTopic(topic);
        admin.topicPolicies().setDeduplicationStatus(topic, true);
        for (int round = 0; round < 3; round++) {
            try (var producer = batchingProducer(topic, 4).producerName("crane").create()) {
                Check.equal(10L * round - 1, producer.getLastSequenceId());
                publish(producer, range(10 * round, 10 * round + 10));
            }
        }
        expectUnacked(topic, range(0, 30));
    }

    void aProducerNameHasOneUserAtATime() throws Exception {
        String topic = freshTopic();
        try (var first = producer(topic).create(); var second = producer(topic).create()) {
            Check.that(!first.getProducerName().equals(second.getProducerName()), "generated names repeat");
            Check.refused(ProducerBusyException.class, () -> producer(topic).producerName(first.getProducerName()).create());
        }
    }
}
