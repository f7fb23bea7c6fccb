import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.admin.PulsarAdminException.ConflictException;
import org.apache.pulsar.client.admin.PulsarAdminException.NotFoundException;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.api.PulsarClientException.IncompatibleSchemaException;
import org.apache.pulsar.client.api.schema.GenericRecord;
import org.apache.pulsar.common.schema.KeyValue;
import org.apache.pulsar.common.schema.SchemaInfo;
import org.apache.pulsar.common.schema.SchemaType;

/** Partitions, patterns and schemas. */
final class Catalogue extends Administered {
    private static final String ID = "{\"name\":\"id\",\"type\":\"int\"}";
    private static final String OPTIONAL = ",{\"name\":\"port\",\"type\":[\"null\",\"string\"],\"default\":null}";
    private static final String REQUIRED = ",{\"name\":\"weight\",\"type\":\"long\"}";

    public static final class Crate {
        public int id;
        public String port;
        public Crate inside;
    }

    Catalogue(PulsarClient client) throws Exception {
        super(client);
    }

    void partitionsAreSharedOutAndNewOnesInheritTheSubscriptions() throws Exception {
        String topic = freshTopic();
        admin.topics().createPartitionedTopic(topic, 3);
        admin.topics().createSubscription(topic, "billing", MessageId.latest);
        publish(topic, range(0, 9));
        admin.topics().updatePartitionedTopic(topic, 5);
        publish(topic, range(9, 19));
        var stats = admin.topics().getPartitionedStats(topic, true);
        Check.equal(List.of(5, 19L), List.of(stats.getPartitions().size(), stats.getSubscriptions().get("billing").getMsgBacklog()));
        try (var consumer = consumer(topic, SubscriptionType.Failover).subscriptionInitialPosition(SubscriptionInitialPosition.Latest).subscribe()) {
            Check.equal(range(0, 19), sorted(numbers(receive(consumer, 19))));
        }
        admin.topics().deletePartitionedTopic(topic);
        Check.that(admin.topics().getList("public/default").stream().noneMatch(name -> name.startsWith(topic)), "it is still listed");
    }

    void aPatternFindsOldAndNewTopics() throws Exception {
        String namespace = "persistent://" + freshNamespace();
        admin.topics().createPartitionedTopic(namespace + "/ship-a", 2);
        publish(namespace + "/ship-a", range(0, 2));
        publish(namespace + "/ship-b", List.of(2));
        publish(namespace + "/truck", List.of(-1));
        try (var consumer = client.newConsumer().topicsPattern(namespace + "/ship-.*").subscriptionName("billing")
                .subscriptionInitialPosition(SubscriptionInitialPosition.Earliest).patternAutoDiscoveryPeriod(1, TimeUnit.SECONDS).subscribe()) {
            publish(namespace + "/ship-c", List.of(3));
            Check.equal(range(0, 4), sorted(numbers(receive(consumer, 4))));
        }
    }

    void typedMessagesArriveAndAGenericConsumerFetchesTheirSchema() throws Exception {
        for (Schema<Crate> schema : List.of(Schema.AVRO(Crate.class), Schema.JSON(Crate.class))) {
            String topic = freshTopic();
            try (var typed = client.newConsumer(schema).topic(topic).subscriptionName("typed").subscribe();
                    var generic = client.newConsumer(Schema.AUTO_CONSUME()).topic(topic).subscriptionName("generic").subscribe();
                    var producer = client.newProducer(schema).topic(topic).create()) {
                Crate crate = new Crate();
                crate.port = "Bergen";
                producer.send(crate);
                Check.equal("Bergen", next(typed).port);
                Check.equal("Bergen", next(generic).getField("port"));
                Check.refused(IncompatibleSchemaException.class, () -> client.newProducer(Schema.STRING).topic(topic).create());
            }
        }
    }

    void keyValueSchemasAreComparedByHalves() throws Exception {
        String topic = freshTopic();
        var schema = Schema.KeyValue(Schema.STRING, Schema.AVRO(Crate.class));
        try (var consumer = client.newConsumer(schema).topic(topic).subscriptionName("billing").subscribe();
                var producer = client.newProducer(schema).topic(topic).create()) {
            producer.send(new KeyValue<>("berth", new Crate()));
            Check.equal("berth", next(consumer).getKey());
        }
        var other = Schema.KeyValue(Schema.INT32, Schema.AVRO(Crate.class));
        Check.refused(IncompatibleSchemaException.class, () -> client.newProducer(other).topic(topic).create());
    }

    void aCompatibleChangeGetsAVersionAndAnIncompatibleOneIsRefused() throws Exception {
        for (SchemaType type : List.of(SchemaType.AVRO, SchemaType.JSON)) {
            String topic = freshTopic();
            var first = Schema.generic(event(type, ID));
            var second = Schema.generic(event(type, ID + OPTIONAL));
            var breaking = Schema.generic(event(type, ID + REQUIRED));
            try (var producer = client.newProducer(first).topic(topic).create();
                    Consumer<GenericRecord> consumer = client.newConsumer(Schema.AUTO_CONSUME()).topic(topic).subscriptionName("billing").subscribe()) {
                producer.send(first.newRecordBuilder().set("id", 1).build());
                producer.newMessage(second).value(second.newRecordBuilder().set("id", 2).set("port", "Oslo").build()).send();
                Check.equal(1, next(consumer).getFields().size());
                Check.equal("Oslo", next(consumer).getField("port"));
            }
            Check.refused(IncompatibleSchemaException.class, () -> client.newProducer(breaking).topic(topic).create());
            Check.refused(IncompatibleSchemaException.class, () -> client.newConsumer(breaking).topic(topic).subscriptionName("late").subscribe());
            Check.equal(2, admin.schemas().getAllSchemas(topic).size());
            Check.equal(1L, admin.schemas().getSchemaInfoWithVersion(topic).getVersion());
        }
    }

    void anUploadedSchemaBindsClients() throws Exception {
        String topic = freshTopic();
        admin.schemas().createSchema(topic, event(SchemaType.AVRO, ID));
        Check.equal(SchemaType.AVRO, admin.schemas().getSchemaInfo(topic, 0).getType());
        Check.refused(IncompatibleSchemaException.class, () -> client.newProducer(Schema.STRING).topic(topic).create());
    }

    void aDeletedSchemaMakesWayButKeepsItsVersion() throws Exception {
        String topic = freshTopic();
        admin.schemas().createSchema(topic, event(SchemaType.AVRO, ID));
        Check.equal(0L, admin.schemas().getVersionBySchema(topic, event(SchemaType.AVRO, ID)));
        Check.that(admin.schemas().testCompatibility(topic, event(SchemaType.AVRO, ID + OPTIONAL)).isCompatibility(), "it may add");
        Check.that(!admin.schemas().testCompatibility(topic, event(SchemaType.AVRO, ID + REQUIRED)).isCompatibility(), "it may not");
        admin.schemas().deleteSchema(topic);
        try (var producer = client.newProducer(Schema.STRING).topic(topic).create()) {
            producer.send("berth");
        }
        Check.equal(1L, admin.schemas().getSchemaInfoWithVersion(topic).getVersion());
        Check.equal(1, admin.schemas().getAllSchemas(topic).size());
        Check.refused(NotFoundException.class, () -> admin.schemas().getSchemaInfo(topic, 0));
    }

    private static SchemaInfo event(SchemaType type, String fields) {
        String definition = "{\"type\":\"record\",\"name\":\"Event\",\"fields\":[" + fields + "]}";
        return SchemaInfo.builder().name("Event").type(type).schema(definition.getBytes()).build();
    }

    private static <T> T next(Consumer<T> consumer) throws Exception {
        return consumer.receive(Check.PATIENCE_SECONDS, TimeUnit.SECONDS).getValue();
    }
}
