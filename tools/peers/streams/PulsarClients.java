import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.pulsar.client.api.ConsumerBuilder;
import org.apache.pulsar.client.api.PulsarClient;
import org.apache.pulsar.client.api.SubscriptionInitialPosition;
import org.apache.pulsar.client.api.SubscriptionType;

final class PulsarClients implements Clients {
    private final String url;
    private final String adminUrl;
    private final List<PulsarClient> clients = new ArrayList<>();

    PulsarClients(String url, String adminUrl) {
        this.url = url;
        this.adminUrl = adminUrl;
    }

    private PulsarClient connect() throws Exception {
        clients.add(PulsarClient.builder().serviceUrl(url).ioThreads(2).listenerThreads(1).build());
        return clients.get(clients.size() - 1);
    }

    /** Batches need a queue of several megabytes, as Kafka's consumer has. Single messages get the default. */
    private static ConsumerBuilder<byte[]> subscriber(PulsarClient client, Shape shape) {
        return client.newConsumer().subscriptionName("s").subscriptionType(SubscriptionType.Failover)
            .receiverQueueSize(shape.batches() ? 10_000 : 1000).maxTotalReceiverQueueSizeAcrossPartitions(Integer.MAX_VALUE)
            .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest);
    }

    public void create(Shape shape) throws Exception {
        var uri = URI.create(adminUrl + "/admin/v2/persistent/public/default/" + shape.topic() + "/partitions");
        var request = HttpRequest.newBuilder(uri).header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString("" + shape.partitions())).build();
        var answer = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
        if (answer.statusCode() >= 300) throw new IllegalStateException(answer.body());
        subscriber(connect(), shape).topic(shape.topic()).subscribe().close();
    }

    public Sender produce(Shape shape) throws Exception {
        var producer = connect().newProducer().topic(shape.topic()).enableBatching(shape.batches())
            .batchingMaxPublishDelay(1, TimeUnit.MILLISECONDS).batchingMaxBytes(shape.batchBytes())
            .blockIfQueueFull(true).sendTimeout(0, TimeUnit.SECONDS).create();
        return (body, done) -> producer.sendAsync(body).whenComplete((id, error) -> done.accept(error == null));
    }

    public void consume(Shape shape, List<Integer> partitions, List<Consumer<byte[]>> checkers) throws Exception {
        var client = connect();
        for (int partition : partitions) {
            subscriber(client, shape).topic(shape.topic() + "-partition-" + partition).messageListener((consumer, message) -> {
                checkers.get(partition).accept(message.getData());
                consumer.acknowledgeAsync(message);
            }).subscribeAsync();
        }
    }

    public void close() {
        clients.stream().map(PulsarClient::closeAsync).toList().forEach(closed -> closed.exceptionally(error -> null).join());
        clients.clear();
    }
}
