import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.FileReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Collectors;
import org.apache.pulsar.shade.org.apache.avro.Schema;
import org.apache.pulsar.shade.org.apache.avro.generic.GenericDatumReader;
import org.apache.pulsar.shade.org.apache.avro.generic.GenericDatumWriter;
import org.apache.pulsar.shade.org.apache.avro.io.DecoderFactory;
import org.apache.pulsar.shade.org.apache.avro.io.EncoderFactory;

/**
 * Resolve FILE. Each line has a reader's schema, a writer's, and messages in hexadecimal, between tabs. For each it prints
 * what the decoder of Java's client has read, written again by the reader's schema, or "failed".
 */
public class Resolve {
    public static void main(String[] args) throws IOException {
        try (var lines = new BufferedReader(new FileReader(args[0]))) {
            lines.lines().map(line -> line.split("\t", -1)).map(Resolve::resolve).forEach(System.out::println);
        }
    }

    static String resolve(String[] words) {
        Schema reader = new Schema.Parser().setValidateDefaults(false).parse(words[0]);
        Schema writer = new Schema.Parser().setValidateDefaults(false).parse(words[1]);
        var decoder = new GenericDatumReader<>(writer, reader);
        return Arrays.stream(words).skip(2).map(message -> {
            try {
                Object value = decoder.read(null, DecoderFactory.get().binaryDecoder(HexFormat.of().parseHex(message), null));
                var bytes = new ByteArrayOutputStream();
                new GenericDatumWriter<>(reader).write(value, EncoderFactory.get().directBinaryEncoder(bytes, null));
                return HexFormat.of().formatHex(bytes.toByteArray());
            } catch (IOException | RuntimeException failure) {
                return "failed";
            }
        }).collect(Collectors.joining("\t"));
    }
}
