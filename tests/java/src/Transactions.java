import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.PulsarClientException.NotAllowedException;
import org.apache.pulsar.client.api.PulsarClientException.TransactionConflictException;
import org.apache.pulsar.client.api.transaction.Transaction;
import org.apache.pulsar.client.api.transaction.TransactionCoordinatorClient;
import org.apache.pulsar.client.api.transaction.TransactionCoordinatorClientException.InvalidTxnStatusException;
import org.apache.pulsar.client.impl.PulsarClientImpl;

/** Sends and acks that take effect together, or not at all. */
final class Transactions extends Scenarios {
    private final TransactionCoordinatorClient coordinator;

    Transactions(PulsarClient plain) throws Exception {
        super(transacting(plain));
        coordinator = ((PulsarClientImpl) client).getTcClient();
    }

    void onlyCommittedMessagesAreDeliveredAndOthersWaitBehindAnOpenTransaction() throws Exception {
        var topics = List.of(freshTopic(), freshTopic(), freshTopic());
        Transaction aborted = begin(), committed = begin();
        for (String topic : topics) {
            try (var producer = producer(topic).create()) {
                producer.newMessage(committed).value(payload(0)).send();
                producer.newMessage(aborted).value(payload(9)).send();
                producer.send(payload(1));
            }
        }
        Check.await(aborted.abort());
        Check.await(committed.commit());
        for (String topic : topics) {
            expectUnacked(topic, range(0, 2));
        }
    }

    void aReaderEndsAtTheLastCommittedMessage() throws Exception {
        String topic = freshTopic();
        try (var producer = batchingProducer(topic, 3).property("unmixed-batches", "true").create();
                var reader = reader(topic, MessageId.earliest).create()) {
            Transaction first = begin(), second = begin();
            send(producer, first, range(0, 3));
            Check.that(!reader.hasMessageAvailable(), "an open transaction's message is promised");
            send(producer, second, range(3, 6));
            Check.await(first.commit());
            Check.that(reader.hasMessageAvailable(), "a committed message is not promised");
            Check.await(second.abort());
            expect(reader, range(0, 3));
            Check.that(!reader.hasMessageAvailable(), "an aborted message is promised");
        }
    }

    void oneMessageIsAckedByOneTransactionOnly() throws Exception {
        for (int batch : List.of(1, 3)) {
            String topic = freshTopic();
            try (var producer = batchingProducer(topic, batch).create(); var consumer = consumer(topic, SubscriptionType.Shared).subscribe()) {
                publish(producer, range(0, 3));
                var messages = expect(consumer, range(0, 3));
                Transaction first = begin(), rival = begin(), other = begin();
                Check.await(consumer.acknowledgeAsync(messages.get(1).getMessageId(), first));
                fails(TransactionConflictException.class, consumer.acknowledgeAsync(messages.get(1).getMessageId(), rival));
                Check.await(consumer.acknowledgeAsync(messages.get(0).getMessageId(), first));
                Check.await(consumer.acknowledgeAsync(messages.get(2).getMessageId(), other));
                Check.await(first.commit());
                fails(TransactionConflictException.class, consumer.acknowledgeAsync(messages.get(1).getMessageId(), begin()));
                Check.await(other.abort());
                expect(consumer, List.of(2));
            }
            expectUnacked(topic, List.of(2));
        }
    }

    void cumulativeAcksFollowEachOtherWithoutAPause() throws Exception {
        String topic = freshTopic();
        try (var producer = batchingProducer(topic, 4).create(); var consumer = consumer(topic, SubscriptionType.Failover).subscribe()) {
            publish(producer, range(0, 12));
            for (var message : expect(consumer, range(0, 10))) {
                Transaction transaction = begin();
                Check.await(consumer.acknowledgeCumulativeAsync(message.getMessageId(), transaction));
                Check.await(number(message) < 9 ? transaction.commit() : transaction.abort());
            }
        }
        expectUnacked(topic, range(9, 12));
    }

    void anAbandonedTransactionTimesOut() throws Exception {
        String scans = freshTopic(), invoices = freshTopic();
        publish(scans, List.of(0));
        try (var producer = producer(invoices).create(); var consumer = consumer(scans, SubscriptionType.Shared).subscribe()) {
            var scan = expect(consumer, List.of(0)).get(0);
            while (true) {
                Transaction brief = Check.await(client.newTransaction().withTransactionTimeout(2, TimeUnit.SECONDS).build());
                try {
                    Check.await(producer.newMessage(brief).value(payload(0)).sendAsync());
                    Check.await(consumer.acknowledgeAsync(scan.getMessageId(), brief));
                    break;
                } catch (ExecutionException tooSlow) {
                    // On a busy machine it may time out before it has done anything.
                }
            }
            expect(consumer, List.of(0));
        }
        expectUnacked(invoices, List.of());
    }

    /** Pulsar answers a repeated commit as it answers that of an aborted transaction. */
    void anEndingCanBeRepeatedButNotReversed() throws Exception {
        Transaction committed = begin(), aborted = begin();
        Check.await(committed.commit());
        Check.await(aborted.abort());
        coordinator.commit(committed.getTxnID());
        coordinator.abort(aborted.getTxnID());
        Check.refused(InvalidTxnStatusException.class, () -> coordinator.abort(committed.getTxnID()));
        Check.refused(InvalidTxnStatusException.class, () -> coordinator.commit(aborted.getTxnID()));
    }

    /** In Pulsar it stalls the topic. */
    void aSendAfterTheCommitIsRefused() throws Exception {
        String topic = freshTopic();
        try (var producer = producer(topic).create(); var reader = reader(topic, MessageId.earliest).create()) {
            Transaction transaction = begin();
            send(producer, transaction, List.of(0));
            coordinator.commit(transaction.getTxnID());
            expect(reader, List.of(0));
            fails(NotAllowedException.class, producer.newMessage(transaction).value(payload(9)).sendAsync());
            producer.send(payload(1));
            expect(reader, List.of(1));
        }
    }

    void aBatchOrChunksThatComeAfterTheEndDoNotStopTheirProducer() throws Exception {
        String topic = freshTopic();
        try (var batching = batchingProducer(topic, 2).property("unmixed-batches", "true").create();
                var chunking = producer(topic).enableChunking(true).chunkMaxMessageSize(200).create();
                var reader = reader(topic, MessageId.earliest).create()) {
            Transaction aborted = begin(), committed = begin();
            send(batching, aborted, List.of(9, 9));
            send(batching, committed, range(0, 2));
            coordinator.abort(aborted.getTxnID());
            coordinator.commit(committed.getTxnID());
            expect(reader, range(0, 2));
            send(batching, aborted, List.of(9, 9));
            Check.await(chunking.newMessage(aborted).value(new byte[1000]).sendAsync());
            Check.refused(ExecutionException.class, () -> send(batching, committed, List.of(9, 9)));
            publish(batching, range(2, 4));
            publish(chunking, List.of(4));
            expect(reader, range(2, 5));
        }
    }

    private static PulsarClient transacting(PulsarClient plain) throws Exception {
        var settings = ((PulsarClientImpl) plain).getConfiguration().clone();
        settings.setEnableTransaction(true);
        return new PulsarClientImpl(settings);
    }

    private Transaction begin() throws Exception {
        return Check.await(client.newTransaction().withTransactionTimeout(1, TimeUnit.HOURS).build());
    }

    private static void send(Producer<byte[]> producer, Transaction transaction, List<Integer> numbers) throws Exception {
        // Sends that wait for the topic to be added may leave in any order.
        Check.await(((org.apache.pulsar.client.impl.transaction.TransactionImpl) transaction).registerProducedTopic(producer.getTopic()));
        for (var receipt : numbers.stream().map(n -> producer.newMessage(transaction).value(payload(n)).sendAsync()).toList()) {
            Check.await(receipt);
        }
    }

    private static void fails(Class<? extends Exception> expected, CompletableFuture<?> step) throws Exception {
        Check.refused(expected, () -> {
            try {
                Check.await(step);
            } catch (ExecutionException failure) {
                throw (Exception) failure.getCause();
            }
        });
    }
}
