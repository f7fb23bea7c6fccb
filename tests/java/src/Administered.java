import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.pulsar.client.admin.PulsarAdmin;
import org.apache.pulsar.client.api.PulsarClient;

/** Scenarios that also have the official admin client. It knows one broker, which owns only some topics. */
abstract class Administered extends Scenarios {
    final String httpUrl;
    final PulsarAdmin admin;

    Administered(PulsarClient client) throws Exception {
        super(client);
        // The manifest lists the brokers last.
        var urls = Pattern.compile("(http://[^\"]+)/ready").matcher(Files.readString(Path.of("cluster.json")));
        httpUrl = urls.results().reduce((earlier, later) -> later).orElseThrow().group(1);
        admin = PulsarAdmin.builder().serviceHttpUrl(httpUrl).build();
    }

    String freshNamespace() throws Exception {
        String namespace = "public/" + UUID.randomUUID();
        admin.namespaces().createNamespace(namespace);
        return namespace;
    }

    static List<Integer> sorted(List<Integer> numbers) {
        return numbers.stream().sorted().toList();
    }
}
