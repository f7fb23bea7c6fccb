import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;

/** Tally BROKERS FOLDER: a job of Streams that counts the records of `scans` into `tally`, by way of a repartition topic and a changelog. */
public class Tally {
    public static void main(String[] arguments) {
        var settings = new Properties();
        settings.put("bootstrap.servers", arguments[0]);
        settings.put("state.dir", arguments[1]);
        settings.put("application.id", "tally");
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        settings.put("commit.interval.ms", 200);
        settings.put("repartition.purge.interval.ms", 200);
        settings.put("session.timeout.ms", 10_000);
        var builder = new StreamsBuilder();
        builder.<String, String>stream("scans").groupBy((key, value) -> "all").count().toStream().mapValues(String::valueOf).to("tally");
        var streams = new KafkaStreams(builder.build(), settings);
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }
}
