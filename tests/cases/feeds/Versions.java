import static java.util.concurrent.TimeUnit.*;

import java.util.*;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.schema.*;
import org.apache.pulsar.common.schema.SchemaType;

/** Versions METHOD SERVICE_URL. Two schemas have the same fields in opposite orders, so that a mix-up swaps their values. */
public class Versions extends Billing {
    static final GenericSchema<GenericRecord> OURS = schema("weight", "price"), THEIRS = schema("price", "weight");
    static final String OWN = "freight/eu/vehicle-2", FEED = "freight/eu/vehicle-*";

    public static void main(String[] arguments) throws Exception {
        run(Versions.class, arguments);
    }

    static GenericSchema<GenericRecord> schema(String... fields) {
        var record = SchemaBuilder.record("Scan");
        for (String field : fields) record.field(field).type(SchemaType.INT32).defaultValue(0);
        return Schema.generic(record.build(SchemaType.AVRO));
    }

    static void register(PulsarClient client, String topic, Schema<GenericRecord> schema) throws Exception {
        client.newProducer(schema).topic(topic).create().close();
    }

    /** The producer asks for the schema's version once, and keeps that through its reconnections. */
    static void send(Producer<byte[]> producer) throws Exception {
        producer.newMessage(OURS).value(OURS.newRecordBuilder().set("weight", 7).set("price", 30).build()).send();
    }

    static Producer<byte[]> untyped(PulsarClient client, String topic) throws Exception {
        return client.newProducer().topic(topic).sendTimeout(0, SECONDS).create();
    }

    static Consumer<GenericRecord> consumer(PulsarClient client, String topic) throws Exception {
        return client.newConsumer(Schema.AUTO_CONSUME()).topic(topic).subscriptionName("billing")
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).subscribe();
    }

    static void judge(Consumer<GenericRecord> consumer, int count) throws Exception {
        var weights = new ArrayList<Object>();
        while (weights.size() < count) weights.add(consumer.receive().getValue().getField("weight"));
        verdict(weights.equals(Collections.nCopies(count, 7)), "weights of 7 are read as " + weights);
    }

    static void latest(PulsarClient client) throws Exception {
        register(client, OWN, OURS);
        register(client, "freight/eu/vehicle-3", THEIRS);
        act("feed");
        client.newProducer(Schema.AUTO_PRODUCE_BYTES()).topic(OWN).create().send(new byte[] {14, 60});
        judge(consumer(client, OWN), 1);
    }

    static void byMessage(PulsarClient client) throws Exception {
        act("partition");
        register(client, "freight/eu/vehicle-1", THEIRS);
        register(client, OWN, OURS);
        consumer(client, OWN).close();
        act("feed");
        act("grow");
        var billing = consumer(client, FEED);
        send(untyped(client, OWN + "-partition-1"));
        judge(billing, 1);
    }

    static void leader(PulsarClient client) throws Exception {
        act("feed");
        var leader = client.newProducer().topic(OWN).accessMode(ProducerAccessMode.Exclusive).sendTimeout(0, SECONDS).create();
        client.newProducer().topic(OWN).accessMode(ProducerAccessMode.WaitForExclusive).createAsync();
        var billing = consumer(client, FEED);
        send(leader);
        judge(billing, 1);
    }

    static void deletedSource(PulsarClient client) throws Exception {
        register(client, "freight/eu/vehicle-1", THEIRS);
        var producer = untyped(client, OWN);
        send(producer);
        act("feed");
        var billing = consumer(client, FEED);
        act("delete");
        send(producer);
        judge(billing, 1);
    }

    static void deletedTopic(PulsarClient client) throws Exception {
        var producer = untyped(client, OWN);
        send(producer);
        act("delete");
        register(client, OWN, THEIRS);
        send(producer);
        judge(consumer(client, OWN), 1);
    }
}
