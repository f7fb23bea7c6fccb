import java.io.*;
import java.util.*;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.restartstrategy.RestartStrategies;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.connector.sink2.*;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.pulsar.sink.PulsarSink;
import org.apache.flink.connector.pulsar.sink.PulsarSinkOptions;
import org.apache.flink.connector.pulsar.sink.committer.PulsarCommittable;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.pulsar.client.api.*;

/**
 * Sink SERVICE_URL. Flink writes numbers with its exactly-once sink. Twice between a checkpoint and its commit, this prints
 * "kill" and waits for a line, by which time the server has died and come back. The second time Flink's task fails as well.
 */
public class Sink {
    static final int NUMBERS = 20_000;
    static final BufferedReader INPUT = new BufferedReader(new InputStreamReader(System.in));
    static final AtomicInteger commits = new AtomicInteger();

    /** The stock sink, with a pause before it commits. */
    static class Interrupted implements TwoPhaseCommittingSink<String, PulsarCommittable> {
        final PulsarSink<String> stock;

        Interrupted(PulsarSink<String> stock) {
            this.stock = stock;
        }

        public PrecommittingSinkWriter<String, PulsarCommittable> createWriter(InitContext context) throws IOException {
            return stock.createWriter(context);
        }

        public SimpleVersionedSerializer<PulsarCommittable> getCommittableSerializer() {
            return stock.getCommittableSerializer();
        }

        public Committer<PulsarCommittable> createCommitter() {
            Committer<PulsarCommittable> committer = stock.createCommitter();
            return new Committer<>() {
                public void commit(Collection<CommitRequest<PulsarCommittable>> requests) throws IOException, InterruptedException {
                    int count = requests.isEmpty() ? 0 : commits.incrementAndGet();
                    if (count == 2 || count == 4) {
                        System.out.println("kill");
                        INPUT.readLine();
                    }
                    if (count == 4) {
                        throw new IOException("the task dies too");
                    }
                    committer.commit(requests);
                }

                public void close() throws Exception {
                    committer.close();
                }
            };
        }
    }

    static class Slowly implements MapFunction<Long, String> {
        public String map(Long number) throws InterruptedException {
            Thread.sleep(1);
            return number.toString();
        }
    }

    public static void main(String[] args) throws Exception {
        var flink = StreamExecutionEnvironment.createLocalEnvironment(1).enableCheckpointing(1000);
        flink.getConfig().disableClosureCleaner();
        flink.setRestartStrategy(RestartStrategies.fixedDelayRestart(20, 1000));
        // A transaction that a dead task leaves open holds back the topic until it times out.
        var stock = PulsarSink.builder().setServiceUrl(args[0]).setTopics("numbers").setSerializationSchema(new SimpleStringSchema())
                .setConfig(PulsarSinkOptions.PULSAR_PRODUCER_PROPERTIES, java.util.Map.of("unmixed-batches", "true"))
                .setConfig(PulsarSinkOptions.PULSAR_WRITE_TRANSACTION_TIMEOUT, 60_000L).setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE).build();
        flink.fromSequence(1, NUMBERS).map(new Slowly()).sinkTo(new Interrupted(stock));
        flink.execute();

        var client = PulsarClient.builder().serviceUrl(args[0]).build();
        client.newProducer().topic("numbers").create().send("0".getBytes());
        var reader = client.newReader().topic("numbers").startMessageId(MessageId.earliest).create();
        var seen = new ArrayList<String>();
        for (String number; !(number = new String(reader.readNext(3, TimeUnit.MINUTES).getData())).equals("0"); ) {
            seen.add(number);
        }
        int distinct = new HashSet<>(seen).size();
        System.out.printf("%d numbers came out as %d, of which %d differ, in %d commits%n", NUMBERS, seen.size(), distinct, commits.get());
        Runtime.getRuntime().halt(seen.size() == NUMBERS && distinct == NUMBERS && commits.get() > 4 ? 0 : 1);
    }
}
