import java.security.Key;
import java.security.KeyPairGenerator;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.pulsar.client.admin.PulsarAdminException;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.common.policies.data.*;

/** Whatever the admin client can ask for is done, or refused with its name. */
final class AdminOptions extends Administered {
    AdminOptions(PulsarClient client) throws Exception {
        super(client);
    }

    private static void refusedByName(String name, Check.Action action) throws Exception {
        try {
            action.run();
        } catch (PulsarAdminException refusal) {
            Check.that(refusal.getMessage().contains(name), name + " is not named in: " + refusal.getMessage());
            return;
        }
        throw new AssertionError(name + " was accepted");
    }

    /** A producer needs only the public key. */
    private ProducerBuilder<byte[]> encrypting(String topic) throws Exception {
        Key key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPublic();
        String pem = "-----BEGIN PUBLIC KEY-----\n" + Base64.getMimeEncoder().encodeToString(key.getEncoded()) + "\n-----END PUBLIC KEY-----\n";
        return producer(topic).addEncryptionKey("key").defaultCryptoKeyReader("data:application/x-pem-file;base64," + Base64.getEncoder().encodeToString(pem.getBytes()));
    }

    void aNamespaceThatIsCreatedToRequireEncryptionStoresNoPlainText() throws Exception {
        String namespace = "public/" + UUID.randomUUID(), topic = namespace + "/scans";
        var policies = new Policies();
        policies.encryption_required = true;
        admin.namespaces().createNamespace(namespace, policies);
        Check.that(admin.namespaces().getPolicies(namespace).encryption_required, "it does not read back");
        Check.refused(PulsarClientException.NotAllowedException.class, () -> producer(topic).create());
        try (var producer = encrypting(topic).create()) {
            producer.send(payload(0));
        }
        Check.equal(1L, admin.topics().getInternalStats(topic).numberOfEntries);
    }

    /** Of so many topics, the other broker owns some. */
    void encryptionIsRequiredOfAttachedProducersAsSoonAsTheCallReturns() throws Exception {
        for (int round = 0; round < 8; round++) {
            String namespace = freshNamespace(), topic = namespace + "/scans";
            try (var producer = producer(topic).create()) {
                producer.send(payload(0));
                admin.namespaces().setEncryptionRequiredStatus(namespace, true);
                Check.refused(PulsarClientException.NotAllowedException.class, () -> producer.send(payload(1)));
            }
            Check.equal(true, admin.namespaces().getEncryptionRequiredStatus(namespace));
            Check.equal(1L, admin.topics().getInternalStats(topic).numberOfEntries);
        }
    }

    void aPolicyThatIsUnsetReadsAsUnset() throws Exception {
        String namespace = freshNamespace();
        var namespaces = admin.namespaces();
        Check.Action allUnset = () -> {
            var policies = namespaces.getPolicies(namespace);
            var read = Arrays.asList(namespaces.getRetention(namespace), namespaces.getNamespaceMessageTTL(namespace),
                    namespaces.getPersistence(namespace), namespaces.getAutoTopicCreation(namespace),
                    namespaces.getMaxProducersPerTopic(namespace), namespaces.getDispatchRate(namespace),
                    policies.retention_policies, policies.persistence, policies.autoTopicCreationOverride);
            Check.that(read.stream().allMatch(policy -> policy == null), "some are set: " + read);
            Check.equal(Map.of(), namespaces.getBacklogQuotaMap(namespace));
            Check.equal(SchemaCompatibilityStrategy.UNDEFINED, namespaces.getSchemaCompatibilityStrategy(namespace));
        };
        allUnset.run();

        namespaces.setRetention(namespace, new RetentionPolicies(-1, -1));
        namespaces.setNamespaceMessageTTL(namespace, 0);
        namespaces.setPersistence(namespace, new PersistencePolicies(2, 2, 2, 0));
        namespaces.setAutoTopicCreation(namespace, AutoTopicCreationOverride.builder().allowAutoTopicCreation(true).topicType("non-partitioned").build());
        Check.equal(new RetentionPolicies(-1, -1), namespaces.getRetention(namespace));
        Check.equal(0, namespaces.getNamespaceMessageTTL(namespace));
        Check.equal(new PersistencePolicies(2, 2, 2, 0), namespaces.getPersistence(namespace));

        namespaces.removeRetention(namespace);
        namespaces.removeNamespaceMessageTTL(namespace);
        namespaces.removePersistence(namespace);
        namespaces.removeAutoTopicCreation(namespace);
        namespaces.removeMaxProducersPerTopic(namespace);
        allUnset.run();
    }

    void everyPolicyOfATopicCanBeRead() throws Exception {
        String topic = freshNamespace() + "/freight";
        admin.topics().createPartitionedTopic(topic, 2);
        var policies = admin.topicPolicies();
        for (var read : org.apache.pulsar.client.admin.TopicPolicies.class.getMethods()) {
            if (!read.getName().startsWith("get") || read.getName().endsWith("Async")) continue;
            var parameters = List.of(read.getParameterTypes());
            try {
                if (parameters.equals(List.of(String.class))) read.invoke(policies, topic);
                if (parameters.equals(List.of(String.class, boolean.class))) read.invoke(policies, topic, true);
            } catch (java.lang.reflect.InvocationTargetException failure) {
                Check.that(false, read.getName() + ": " + failure.getCause());
            }
        }
        Check.that(policies.getMaxProducers(topic) == null, "a limit is set");
        policies.setPublishRate(topic, new PublishRate(500, 1 << 20));
        Check.equal(new PublishRate(500, 1 << 20), policies.getPublishRate(topic));
        // This is how `pulsar-admin clusters list` finds the current one.
        Check.equal(admin.clusters().getClusters(), List.of(admin.brokers().getRuntimeConfigurations().get("clusterName")));
    }

    void aNamespacesPoliciesCanBeCopiedToANewOne() throws Exception {
        String original = freshNamespace(), copy = original + "-copy";
        admin.namespaces().setRetention(original, new RetentionPolicies(5, 7));
        admin.namespaces().createNamespace(copy, admin.namespaces().getPolicies(original));
        Check.equal(admin.namespaces().getPolicies(original), admin.namespaces().getPolicies(copy));
        admin.namespaces().createNamespace(original + "-bundled", 16);
    }

    void whatIsNotEnforcedIsRefusedByName() throws Exception {
        String namespace = freshNamespace(), topic = namespace + "/freight", unborn = namespace + "-2";
        var limited = new Policies();
        limited.max_topics_per_namespace = 1;
        refusedByName("max_topics_per_namespace", () -> admin.namespaces().createNamespace(unborn, limited));
        refusedByName("replication_clusters", () -> admin.namespaces().createNamespace(unborn, Set.of("east", "west")));
        Check.that(!admin.namespaces().getNamespaces("public").contains(unborn), "it was created all the same");
        refusedByName("subscription_expiration_time_minutes", () -> admin.namespaces().setSubscriptionExpirationTime(namespace, 9));
        refusedByName("properties", () -> admin.topics().createSubscription(topic, "billing", MessageId.latest, false, Map.of("owner", "x".repeat(2000))));
        Check.equal(List.of(), admin.topics().getList(namespace));
    }

    void whatIsTrueAnywayIsAcceptedAndReadsBack() throws Exception {
        String namespace = freshNamespace(), topic = namespace + "/freight";
        var namespaces = admin.namespaces();
        namespaces.grantPermissionOnNamespace(namespace, "clerk", Set.of(AuthAction.consume));
        Check.equal(Map.of("clerk", Set.of(AuthAction.consume)), namespaces.getPermissions(namespace));
        namespaces.setPublishRate(namespace, new PublishRate(-1, -1));
        Check.equal(new PublishRate(-1, -1), namespaces.getPublishRate(namespace));
        var unlimited = DispatchRate.builder().dispatchThrottlingRateInMsg(-1).dispatchThrottlingRateInByte(-1).build();
        namespaces.setDispatchRate(namespace, unlimited);
        Check.equal(List.of(unlimited), List.copyOf(namespaces.getPolicies(namespace).topicDispatchRate.values()));
        namespaces.setDelayedDeliveryMessages(namespace, DelayedDeliveryPolicies.builder().active(true).tickTime(1000).build());
        namespaces.setSubscriptionTypesEnabled(namespace, Set.of(SubscriptionType.values()));
        Check.equal(Set.of(SubscriptionType.values()), namespaces.getSubscriptionTypesEnabled(namespace));

        admin.topics().createNonPartitionedTopic(topic, Map.of("owner", "billing"));
        admin.topics().createPartitionedTopic(topic + "-wide", 2, Map.of("owner", "routing"));
        Check.equal(Map.of("owner", "billing"), admin.topics().getProperties(topic));
        Check.equal(Map.of("owner", "routing"), admin.topics().getProperties(topic + "-wide"));
        admin.topics().createSubscription(topic, "billing", MessageId.latest, true);
        consumer(topic, SubscriptionType.Exclusive).replicateSubscriptionState(true).subscribe().close();
    }

    void aSubscriptionsPropertiesAreSetAndReadOverHttp() throws Exception {
        String topic = freshNamespace() + "/freight";
        admin.topics().createPartitionedTopic(topic, 2);
        admin.topics().createSubscription(topic, "billing", MessageId.latest, false, Map.of("owner", "billing"));
        Check.equal(Map.of("owner", "billing"), admin.topics().getSubscriptionProperties(topic, "billing"));
        admin.topics().updateSubscriptionProperties(topic, "billing", Map.of("pager", "7"));
        admin.topics().updatePartitionedTopic(topic, 3);
        for (int partition : range(0, 3)) {
            Check.equal(Map.of("pager", "7"), admin.topics().getSubscriptionProperties(topic + "-partition-" + partition, "billing"));
        }
        admin.topics().updateSubscriptionProperties(topic, "billing", Map.of());
        Check.equal(Map.of(), admin.topics().getSubscriptionProperties(topic, "billing"));
    }

    void aSubscriptionCanBePutInsideABatch() throws Exception {
        String topic = freshTopic();
        List<MessageId> ids;
        try (var producer = batchingProducer(topic, 4).create()) {
            ids = publish(producer, range(0, 8));
        }
        admin.topics().createSubscription(topic, "billing", ids.get(1));
        expectFrom(topic, 1);
        admin.topics().resetCursor(topic, "billing", ids.get(1), true);
        expectFrom(topic, 2);
        admin.topics().resetCursor(topic, "billing", ids.get(3), true);
        expectFrom(topic, 4);
    }

    private void expectFrom(String topic, int first) throws Exception {
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            expect(consumer, range(first, 8));
        }
    }
}
