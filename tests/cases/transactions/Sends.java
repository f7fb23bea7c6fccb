import static java.util.concurrent.TimeUnit.*;

import java.util.*;
import java.util.concurrent.*;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.transaction.*;
import org.apache.pulsar.client.impl.PulsarClientImpl;
import org.apache.pulsar.client.impl.transaction.TransactionImpl;

/** Sends METHOD SERVICE_URL. The cases about what a transaction's sends cost others. */
public class Sends extends Billing {
    public static void main(String[] arguments) throws Exception {
        run(Sends.class, arguments);
    }

    static String outcome(CompletableFuture<?> send) throws Exception {
        return send.handle((id, failure) -> failure == null ? "stored" : failure.getMessage()).get();
    }

    /** Each two messages make a batch. */
    static ProducerBuilder<byte[]> inPairs(PulsarClient client) {
        return client.newProducer().topic("invoices").batchingMaxMessages(2).batchingMaxPublishDelay(1, HOURS).sendTimeout(0, SECONDS);
    }

    /** Its sends join a batch at once, since they need not wait for the coordinator. */
    static Transaction beginOn(PulsarClient client, Producer<byte[]> producer) throws Exception {
        var transaction = (TransactionImpl) begin(client, 3600);
        transaction.registerProducedTopic(producer.getTopic()).get();
        return transaction;
    }

    static void plainInAnAbortedBatch(PulsarClient client) throws Exception {
        var outcomes = new ArrayList<String>();
        for (boolean isPlainFirst : List.of(true, false)) {
            var producer = inPairs(client).create();
            var transaction = beginOn(client, producer);
            var plain = isPlainFirst ? producer.sendAsync("plain".getBytes()) : null;
            producer.newMessage(transaction).value("aborted".getBytes()).sendAsync();
            plain = isPlainFirst ? plain : producer.sendAsync("plain".getBytes());
            // From 5.0 the client keeps the two apart, so the second would wait for a partner, and the abort for that.
            producer.flushAsync();
            outcomes.add(outcome(plain));
            transaction.abort().get();
        }
        var seen = invoices(client);
        boolean areClear = outcomes.stream().allMatch(outcome -> outcome.equals("stored") || outcome.contains("enableBatching(false)"));
        boolean isNoneLost = Collections.frequency(seen, "plain") == Collections.frequency(outcomes, "stored");
        verdict(areClear && isNoneLost && !seen.contains("aborted"), outcomes + " " + seen);
    }

    static void unmixedBatch(PulsarClient client) throws Exception {
        var producer = inPairs(client).create();
        var transaction = beginOn(client, producer);
        producer.newMessage(transaction).value("a".getBytes()).sendAsync();
        producer.newMessage(transaction).value("b".getBytes()).sendAsync();
        transaction.commit().get();
        var seen = invoices(client);
        verdict(seen.equals(List.of("a", "b", "end")), seen);
    }

    /** Each reconnection costs a backoff, in which the sends of newer transactions become late too. */
    static void lateSends(PulsarClient client) throws Exception {
        var producer = inPairs(client).enableBatching(false).create();
        var late = beginOn(client, producer);
        ((PulsarClientImpl) client).getTcClient().abort(late.getTxnID());
        long disconnected = producer.getLastDisconnectedTimestamp();
        int refused = 0, reconnections = 0;
        for (int count = 0; count < 50; count++) {
            refused += outcome(producer.newMessage(late).value("late".getBytes()).sendAsync()).contains("aborted") ? 1 : 0;
            reconnections += disconnected == producer.getLastDisconnectedTimestamp() ? 0 : 1;
            disconnected = producer.getLastDisconnectedTimestamp();
        }
        verdict(refused == 50 && reconnections < 10, refused + " late sends were refused, at the cost of " + reconnections + " reconnections");
    }

    static void abortsInARow(PulsarClient client) throws Exception {
        var producer = inPairs(client).enableBatching(false).create();
        for (int round = 0; round < 130; round++) {
            var both = List.of(beginOn(client, producer), beginOn(client, producer));
            var sends = new CompletableFuture<?>[2000];
            Arrays.setAll(sends, index -> producer.newMessage(both.get(index % 2)).value("aborted".getBytes()).sendAsync());
            for (var send : sends) send.get();
            for (var transaction : both) transaction.abort().get();
        }
        var transaction = begin(client, 3600);
        producer.newMessage(transaction).value("invoice".getBytes()).send();
        transaction.commit().get();
        var seen = invoices(client);
        verdict(seen.equals(List.of("invoice", "end")), seen);
    }
}
