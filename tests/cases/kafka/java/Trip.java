import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's own client, with the commands and the output that trips.py describes. */
public class Trip {
    static final AtomicBoolean isOver = new AtomicBoolean();

    public static void main(String[] arguments) throws Exception {
        var settings = new Properties();
        settings.put("bootstrap.servers", arguments[1]);
        Thread watcher = new Thread(() -> {
            try {
                System.in.readAllBytes();
            } catch (java.io.IOException ignored) {
            }
            isOver.set(true);
        });
        watcher.setDaemon(true);
        watcher.start();
        if (arguments[0].equals("produce")) {
            settings.put("compression.type", arguments[3]);
            produce(settings, arguments[2]);
        } else {
            settings.put("group.id", arguments[3]);
            consume(settings, arguments[2]);
        }
    }

    static void produce(Properties settings, String topic) throws Exception {
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int number = 0; !isOver.get(); number++) {
                String value = Integer.toString(number);
                producer.send(new ProducerRecord<>(topic, "truck-" + number % 50, value), (stored, error) -> System.out.println(
                        error == null ? "stored " + stored.partition() + " " + stored.offset() + " " + value : "failed " + error));
                if (number % 5 == 0) {
                    Thread.sleep(2);
                }
            }
        }
    }

    static void consume(Properties settings, String topic) {
        settings.put("auto.offset.reset", "earliest");
        settings.put("enable.auto.commit", "false");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (!isOver.get()) {
                var records = consumer.poll(Duration.ofMillis(100));
                records.forEach(it -> System.out.println("read " + it.partition() + " " + it.offset() + " " + it.value()));
                try {
                    consumer.commitSync();
                } catch (CommitFailedException | RebalanceInProgressException error) {
                    System.out.println("failed " + error);
                }
            }
        }
    }
}
