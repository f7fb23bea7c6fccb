import java.util.List;
import java.util.function.Consumer;

/** What the load needs of a system's stock Java client. */
interface Clients {
    /** Without batches, each message is sent by itself. */
    record Shape(String topic, int partitions, int bytes, boolean batches) {
        int batchBytes() {
            return partitions == 1 ? 1 << 20 : 128 << 10;
        }
    }

    interface Sender {
        /** Tells `done` whether the message was acknowledged. */
        void send(byte[] body, Consumer<Boolean> done);
    }

    /** Creates the topic, in such a way that a later consumer gets all of it. */
    void create(Shape shape) throws Exception;

    Sender produce(Shape shape) throws Exception;

    /** Reads these partitions with one client, and gives each message to its partition's checker. */
    void consume(Shape shape, List<Integer> partitions, List<Consumer<byte[]>> checkers) throws Exception;

    /** Closes all the producers and consumers. */
    void close() throws Exception;
}
