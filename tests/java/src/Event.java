import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.pulsar.client.api.Message;

/** One message of the load. Its payload follows from its numbers, so whoever gets it can check every byte. */
record Event(int topic, int producer, int sequence) {
    byte[] payload() {
        var random = new SplittableRandom((long) topic << 48 | (long) producer << 32 | sequence);
        byte[] payload = new byte[12 + random.nextInt(500)];
        random.nextBytes(payload);
        return ByteBuffer.wrap(payload).putInt(topic).putInt(producer).putInt(sequence).array();
    }

    static Event of(int topic, Message<byte[]> message) {
        var header = ByteBuffer.wrap(message.getData());
        var event = new Event(header.getInt(), header.getInt(), header.getInt());
        Check.that(event.topic == topic, event + " turned up in topic " + topic);
        Check.that(Arrays.equals(event.payload(), message.getData()), event + " has a damaged payload");
        return event;
    }
}
