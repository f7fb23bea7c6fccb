import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.pulsar.client.api.PulsarClient;
import org.apache.pulsar.client.api.PulsarClientException;
import org.apache.pulsar.client.impl.PulsarClientImpl;
import org.apache.pulsar.common.naming.TopicName;

/** Traffic that runs on while the harness breaks nodes, and in which every message is checked. */
final class Load {
    private static final int TOPICS = 24;
    private static final int TICK_MILLISECONDS = 10;
    private static final int EVENTS_PER_ADVANCE = 100;

    final PulsarClient client;
    private final List<LoadedTopic> topics;
    private final AtomicReference<Throwable> firstBreach = new AtomicReference<>();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
    private boolean stopping;

    Load(PulsarClient client) {
        this.client = client;
        this.topics = IntStream.range(0, TOPICS).mapToObj(index -> new LoadedTopic(this, index)).toList();
    }

    void start() throws Exception {
        for (var topic : topics) {
            topic.attach();
        }
        clock.scheduleWithFixedDelay(() -> watch(this::tick), 0, TICK_MILLISECONDS, TimeUnit.MILLISECONDS);
        advance();
    }

    private void tick() {
        topics.stream().filter(topic -> !(stopping && topic.endsUnacked())).forEach(LoadedTopic::tick);
    }

    /** Waits until every topic has acknowledged and delivered events that were sent after this call. */
    void advance() throws Exception {
        var goals = topics.stream().collect(Collectors.toMap(topic -> topic, topic -> topic.sent() + EVENTS_PER_ADVANCE));
        awaitEvery(topic -> topic.completed() >= goals.get(topic));
    }

    /** Reads all that has been acknowledged so far, without needing anything more to be. */
    void readAcknowledged() throws Exception {
        for (var topic : topics) {
            topic.readLog(topic.published()).close();
        }
        rethrowBreach();
    }

    /** Stops publishing, and waits until all that was sent is acknowledged and delivered. */
    void stop() throws Exception {
        clock.submit(() -> stopping = true).get();
        awaitEvery(LoadedTopic::endsUnacked);
        clock.shutdown();
        Check.that(clock.awaitTermination(Check.PATIENCE_SECONDS, TimeUnit.SECONDS), "the publisher is stuck");
        awaitEvery(topic -> topic.completed() >= topic.sent());
        for (var topic : topics) {
            topic.detach();
        }
    }

    /** After {@link #stop}: reads everything back, and returns how many events that was. */
    int verify() throws Exception {
        for (var topic : topics) {
            topic.checkLog();
            topic.checkAcks();
        }
        rethrowBreach();
        return topics.stream().mapToInt(LoadedTopic::published).sum();
    }

    /** The port of each topic's broker. */
    String owners() throws Exception {
        var ports = new StringBuilder();
        for (var topic : topics) {
            Check.eventually("a lookup is answered", () -> {
                try {
                    var owner = Check.await(((PulsarClientImpl) client).getLookup().getBroker(TopicName.get(topic.name)));
                    ports.append(owner.getLogicalAddress().getPort()).append(' ');
                    return true;
                } catch (ExecutionException failure) {
                    // The client closes a connection to a paused or slow broker. Its producers would then look up again too.
                    if (failure.getCause() instanceof PulsarClientException.ConnectException) {
                        return false;
                    }
                    throw failure;
                }
            });
        }
        return ports.toString();
    }

    /** Runs a check on one of the client's threads, which would swallow its failure. */
    void watch(Runnable check) {
        try {
            check.run();
        } catch (Throwable breach) {
            firstBreach.compareAndSet(null, breach);
        }
    }

    private void rethrowBreach() {
        if (firstBreach.get() != null) {
            throw new AssertionError(firstBreach.get());
        }
    }

    private void awaitEvery(Predicate<LoadedTopic> done) throws Exception {
        try {
            Check.eventually("every topic has moved on", () -> firstBreach.get() != null || topics.stream().allMatch(done));
        } catch (AssertionError stuck) {
            throw new AssertionError("stuck: " + topics.stream().filter(done.negate()).toList());
        }
        rethrowBreach();
    }
}
