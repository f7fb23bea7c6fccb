import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

final class KafkaClients implements Clients {
    private final String url;
    private final boolean syncs;
    private final List<Runnable> closers = new ArrayList<>();

    KafkaClients(String url, boolean syncs) {
        this.url = url;
        this.syncs = syncs;
    }

    public void create(Shape shape) throws Exception {
        try (var admin = Admin.create(Map.of("bootstrap.servers", url))) {
            var topic = new NewTopic(shape.topic(), shape.partitions(), (short) 3);
            admin.createTopics(List.of(topic.configs(syncs ? Map.of("flush.messages", "1") : Map.of()))).all().get();
        }
        // Its leaders are ready a little later.
        Thread.sleep(1500);
    }

    public Sender produce(Shape shape) {
        var bytes = new ByteArraySerializer();
        var producer = new KafkaProducer<>(Map.of("bootstrap.servers", url, "acks", "all", "linger.ms", shape.batches() ? 1 : 0,
            "batch.size", shape.batchBytes(), "buffer.memory", 64L << 20, "max.request.size", 8 << 20), bytes, bytes);
        closers.add(producer::close);
        return (body, done) -> producer.send(new ProducerRecord<>(shape.topic(), body), (id, error) -> done.accept(error == null));
    }

    public void consume(Shape shape, List<Integer> partitions, List<Consumer<byte[]>> checkers) {
        var bytes = new ByteArrayDeserializer();
        var consumer = new KafkaConsumer<>(Map.of("bootstrap.servers", url, "group.id", shape.topic(), "auto.offset.reset", "earliest",
            "auto.commit.interval.ms", 100, "max.partition.fetch.bytes", 10 << 20, "receive.buffer.bytes", -1), bytes, bytes);
        closers.add(consumer::wakeup);
        new Thread(() -> {
            try (consumer) {
                consumer.assign(partitions.stream().map(partition -> new TopicPartition(shape.topic(), partition)).toList());
                while (true) consumer.poll(Duration.ofMillis(100)).forEach(it -> checkers.get(it.partition()).accept(it.value()));
            } catch (WakeupException closed) {
                // That is how it is told to end.
            }
        }).start();
    }

    public void close() {
        closers.parallelStream().forEach(Runnable::run);
        closers.clear();
    }
}
