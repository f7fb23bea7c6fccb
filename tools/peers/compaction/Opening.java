import static java.util.concurrent.TimeUnit.*;

import java.net.URI;
import java.net.http.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.pulsar.client.api.*;

/** Opening SERVICE_URL ADMIN_URL TRUCKS REPORTS BATCH COMPRESSION. Each truck reports once, and then they do in random order. */
public class Opening {
    static final String TOPIC = "public/default/positions";
    static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).followRedirects(HttpClient.Redirect.NORMAL).build();

    public static void main(String[] arguments) throws Exception {
        int trucks = Integer.parseInt(arguments[2]), batch = Integer.parseInt(arguments[4]);
        long reports = trucks * Long.parseLong(arguments[3]);
        var client = PulsarClient.builder().serviceUrl(arguments[0]).build();
        var producer = client.newProducer().topic(TOPIC).blockIfQueueFull(true).maxPendingMessages(20_000).sendTimeout(0, SECONDS)
                .enableBatching(batch > 0).batchingMaxMessages(batch).compressionType(CompressionType.valueOf(arguments[5])).create();
        var dice = new Random();
        for (long number = 0; number < reports; number++) {
            producer.newMessage().key("truck-" + (number < trucks ? number : dice.nextInt(trucks))).value(new byte[64]).sendAsync();
        }
        producer.flush();

        var probe = client.newProducer().topic(TOPIC).enableBatching(false).sendTimeout(0, SECONDS).create();
        Callable<Void> rest = () -> {
            Thread.sleep(3000);
            return null;
        };
        var path = URI.create(arguments[1] + "/admin/v2/persistent/" + TOPIC + "/compaction");
        call("GET", path);
        publishDuring(probe, rest);
        System.out.println("  at rest: " + publishDuring(probe, rest));
        System.out.println("  the compaction: " + publishDuring(probe, () -> {
            call("PUT", path);
            while (call("GET", path).contains("RUNNING")) Thread.sleep(20);
            return null;
        }) + ", " + call("GET", path));

        var seconds = new ArrayList<String>();
        for (int run = 0; run < 5; run++) {
            long began = System.nanoTime();
            try (var view = client.newTableView().topic("persistent://" + TOPIC).create()) {
                seconds.add(String.format("%.2f", (System.nanoTime() - began) / 1e9));
                if (view.size() != trucks) throw new AssertionError("the view has " + view.size() + " trucks");
            }
        }
        System.out.println("  opening a view: " + seconds + " s");
        System.exit(0);
    }

    static String call(String method, URI path) throws Exception {
        var request = HttpRequest.newBuilder(path).method(method, HttpRequest.BodyPublishers.noBody()).build();
        return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }

    /** Publishes 2,000 messages a second for as long as the work takes. */
    static String publishDuring(Producer<byte[]> producer, Callable<Void> work) throws Exception {
        var task = new FutureTask<>(work);
        var receipts = new ArrayList<CompletableFuture<Double>>();
        long began = System.nanoTime();
        new Thread(task).start();
        while (!task.isDone()) {
            LockSupport.parkNanos(began + 500_000L * receipts.size() - System.nanoTime());
            long sent = System.nanoTime();
            receipts.add(producer.newMessage().key("truck-0").value(new byte[64]).sendAsync().thenApply(id -> (System.nanoTime() - sent) / 1e6));
        }
        task.get();
        double seconds = (System.nanoTime() - began) / 1e9;
        List<Double> millis = receipts.stream().map(CompletableFuture::join).sorted().toList();
        int count = millis.size();
        return String.format("%.2f s, publishes p50 %.1f, p99 %.1f, p99.9 %.1f ms", seconds, millis.get(count / 2), millis.get(count * 99 / 100), millis.get((int) (count * 0.999)));
    }
}
