import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.admin.PulsarAdminException;
import org.apache.pulsar.client.admin.PulsarAdminException.*;
import org.apache.pulsar.client.api.*;
import org.apache.pulsar.common.policies.data.*;

final class Admin extends Administered {
    Admin(PulsarClient client) throws Exception {
        super(client);
    }

    void whatTheOpenMessagingDriverCalls() throws Exception {
        String cluster = admin.clusters().getClusters().get(0), namespace = "benchmark/ns-1";
        Check.that(!admin.tenants().getTenants().contains("benchmark"), "the tenant exists too early");
        admin.tenants().createTenant("benchmark", TenantInfo.builder().adminRoles(Set.of()).allowedClusters(Set.of(cluster)).build());
        admin.namespaces().createNamespace(namespace);
        admin.namespaces().setPersistence(namespace, new PersistencePolicies(3, 3, 2, 1.0));
        var policy = BacklogQuota.RetentionPolicy.producer_exception;
        admin.namespaces().setBacklogQuota(namespace, BacklogQuota.builder().limitSize(-1).limitTime(-1).retentionPolicy(policy).build());
        admin.namespaces().setDeduplicationStatus(namespace, true);
        admin.topics().createPartitionedTopic("persistent://" + namespace + "/test", 16);
        Check.equal(16, admin.topics().getList(namespace).size());
        Check.equal(List.of("persistent://" + namespace + "/test"), admin.topics().getPartitionedTopicList(namespace));
    }

    void tenantsAndNamespacesGoOnlyWhenEmpty() throws Exception {
        admin.brokers().healthcheck();
        Check.equal(2, admin.brokers().getActiveBrokers().size());
        admin.tenants().createTenant("harbor", TenantInfo.builder().adminRoles(Set.of("ops")).build());
        Check.equal(Set.of("ops"), admin.tenants().getTenantInfo("harbor").getAdminRoles());
        Check.refused(NotFoundException.class, () -> admin.namespaces().createNamespace("nobody/east"));
        admin.namespaces().createNamespace("harbor/east");
        Check.refused(ConflictException.class, () -> admin.namespaces().createNamespace("harbor/east"));
        Check.equal(List.of("harbor/east"), admin.namespaces().getNamespaces("harbor"));
        admin.topics().createNonPartitionedTopic("harbor/east/freight");
        Check.refused(ConflictException.class, () -> admin.namespaces().deleteNamespace("harbor/east"));
        Check.refused(ConflictException.class, () -> admin.tenants().deleteTenant("harbor"));
        admin.topics().delete("harbor/east/freight");
        admin.namespaces().deleteNamespace("harbor/east");
        admin.tenants().deleteTenant("harbor");
        Check.refused(NotFoundException.class, () -> admin.tenants().getTenantInfo("harbor"));
    }

    void policiesAreKeptOrElseRefused() throws Exception {
        String namespace = freshNamespace();
        var namespaces = admin.namespaces();
        namespaces.setRetention(namespace, new RetentionPolicies(46 * 60, -1));
        namespaces.setNamespaceMessageTTL(namespace, 3600);
        var evicting = BacklogQuota.builder().limitSize(1 << 30).retentionPolicy(BacklogQuota.RetentionPolicy.consumer_backlog_eviction);
        namespaces.setBacklogQuota(namespace, evicting.build());
        Check.equal(new RetentionPolicies(46 * 60, -1), namespaces.getRetention(namespace));
        Check.equal(3600, namespaces.getPolicies(namespace).message_ttl_in_seconds);
        Check.equal(1L << 30, namespaces.getBacklogQuotaMap(namespace).values().iterator().next().getLimitSize());

        Check.refused(PreconditionFailedException.class, () -> namespaces.setPersistence(namespace, new PersistencePolicies(5, 5, 3, 0)));
        Check.refused(ServerSideErrorException.class, () -> namespaces.setSubscriptionExpirationTime(namespace, 1));
    }

    void aRetentionOfSizeZeroIsNotTakenForNoLimit() throws Exception {
        String namespace = freshNamespace();
        Check.refused(PulsarAdminException.class, () -> admin.namespaces().setRetention(namespace, new RetentionPolicies(60, 0)));
        Check.equal(null, admin.namespaces().getRetention(namespace));
    }

    void aTopicMayHaveLimitsOfItsOwn() throws Exception {
        String namespace = freshNamespace(), topic = namespace + "/wide";
        var policies = admin.topicPolicies();
        var forEver = new RetentionPolicies(-1, -1);
        admin.topics().createPartitionedTopic(topic, 2);
        admin.namespaces().setRetention(namespace, new RetentionPolicies(60, 7));
        Check.equal(new RetentionPolicies(60, 7), policies.getRetention(topic, true));
        policies.setRetention(topic, forEver);
        Check.equal(List.of(forEver, forEver), List.of(policies.getRetention(topic), policies.getRetention(topic, true)));

        admin.topics().createSubscription(topic, "billing", MessageId.earliest);
        publish(topic, range(0, 4));
        policies.setMessageTTL(topic, 1);
        Check.eventually("they expire", () -> admin.topics().getPartitionedStats(topic, false).getBacklogSize() == 0);
        admin.topics().deletePartitionedTopic(topic);
        admin.topics().createNonPartitionedTopic(topic);
        Check.that(policies.getMessageTTL(topic) == null, "the limit outlived its topic");
    }

    void aNamespaceComesWithItsPoliciesAndGoesWithItsTopics() throws Exception {
        admin.tenants().createTenant("dock", TenantInfo.builder().build());
        var policies = new Policies();
        policies.retention_policies = new RetentionPolicies(5, 0);
        Check.refused(PulsarAdminException.class, () -> admin.namespaces().createNamespace("dock/east", policies));
        policies.retention_policies = new RetentionPolicies(5, 7);
        admin.namespaces().createNamespace("dock/east", policies);
        Check.equal(policies.retention_policies, admin.namespaces().getRetention("dock/east"));
        admin.topics().createPartitionedTopic("dock/east/wide", 40);
        publish("dock/east/wide", range(0, 40));
        publish("dock/implied/freight", range(0, 1));
        admin.tenants().deleteTenant("dock", true);
        Check.refused(NotFoundException.class, () -> admin.tenants().getTenantInfo("dock"));
        expectUnacked("dock/implied/freight", List.of());

        String survivor = freshTopic();
        publish(survivor, range(0, 1));
        Check.refused(ConflictException.class, () -> admin.tenants().deleteTenant("public", true));
        expectUnacked(survivor, range(0, 1));
    }

    void aBacklogIsFoundByTimeAndExpiredUpToAnId() throws Exception {
        String topic = freshTopic();
        admin.topics().createSubscription(topic, "billing", MessageId.earliest);
        Check.equal(MessageId.earliest, admin.topics().getMessageIdByTimestamp(topic, 0));
        try (var reader = client.newReader().topic(topic).startMessageId(MessageId.earliest).create();
                var producer = client.newProducer().topic(topic).enableBatching(false).create()) {
            var messages = new java.util.ArrayList<Message<byte[]>>();
            while (messages.size() < 21) {
                producer.send(new byte[1000]);
                messages.add(reader.readNext());
            }
            for (var message : messages) {
                var first = messages.stream().filter(it -> it.getPublishTime() >= message.getPublishTime()).findFirst().get();
                Check.equal(first.getMessageId(), admin.topics().getMessageIdByTimestamp(topic, message.getPublishTime()));
            }
            Check.equal(admin.topics().getStats(topic).getBacklogSize(), (long) admin.topics().getBacklogSizeByMessageId(topic, MessageId.earliest));
            Check.equal(5L, admin.topics().getBacklogSizeByMessageId(topic, messages.get(15).getMessageId()) / 1000);
            admin.topics().expireMessages(topic, "billing", messages.get(15).getMessageId(), false);
            Check.equal(5L, backlog(topic));
            admin.topics().resetCursor(topic, "billing", admin.topics().getMessageIdByTimestamp(topic, Long.MAX_VALUE));
            Check.equal(0L, backlog(topic));
        }
    }

    void backlogsAreExpiredAndCleared() throws Exception {
        String namespace = freshNamespace(), topic = namespace + "/freight";
        admin.topics().createSubscription(topic, "billing", MessageId.earliest);
        publish(topic, range(0, 3));
        admin.topics().expireMessages(topic, "billing", 3600);
        Check.equal(3L, backlog(topic));
        admin.topics().expireMessagesForAllSubscriptions(topic, 0);
        Check.equal(0L, backlog(topic));
        publish(topic, range(3, 5));
        admin.namespaces().clearNamespaceBacklog(namespace);
        Check.equal(0L, backlog(topic));
        admin.namespaces().unsubscribeNamespace(namespace, "billing");
        Check.equal(List.of(), admin.topics().getSubscriptions(topic));
    }

    void aTopicIsTruncatedOnlyIfItKeepsNothingThatIsAcked() throws Exception {
        String topic = freshNamespace() + "/freight";
        admin.topics().createSubscription(topic, "billing", MessageId.earliest);
        publish(topic, range(0, 3));
        Check.refused(PreconditionFailedException.class, () -> admin.topics().truncate(topic));
        Check.equal(3L, backlog(topic));
        admin.topicPolicies().setRetention(topic, new RetentionPolicies(0, 0));
        admin.topics().truncate(topic);
        Check.equal(0L, backlog(topic));
        Check.eventually("readers find nothing", () -> {
            try (var reader = client.newReader().topic(topic).startMessageId(MessageId.earliest).create()) {
                return !reader.hasMessageAvailable();
            }
        });
        publish(topic, range(3, 5));
        expectUnacked(topic, range(3, 5));
    }

    void limitsThatAreNotOfferedAreRefused() throws Exception {
        String namespace = freshNamespace(), topic = namespace + "/freight";
        admin.topics().createNonPartitionedTopic(topic);
        var quota = BacklogQuota.builder().retentionPolicy(BacklogQuota.RetentionPolicy.producer_exception);
        BacklogQuota bySize = quota.limitSize(1000).limitTime(-1).build(), byAge = quota.limitSize(-1).limitTime(60).build();
        Check.refused(ServerSideErrorException.class, () -> admin.topicPolicies().setBacklogQuota(topic, bySize));
        Check.refused(PreconditionFailedException.class,
            () -> admin.namespaces().setBacklogQuota(namespace, byAge, BacklogQuota.BacklogQuotaType.message_age));
        Check.refused(ServerSideErrorException.class, () -> admin.namespaces().setMaxUnackedMessagesPerConsumer(namespace, 5));
        Check.refused(ServerSideErrorException.class, () -> admin.resourcegroups().createResourceGroup("port", new ResourceGroup()));
    }

    void clientsThatOutliveADeletionMissNothingOfTheNewTopic() throws Exception {
        String topic = freshTopic();
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe(); var producer = producer(topic).create()) {
            publish(producer, range(0, 5));
            consumer.acknowledgeCumulative(expect(consumer, range(0, 5)).get(4));
            admin.topics().delete(topic, true);
            publish(producer, range(5, 8));
            expect(consumer, range(5, 8));
        }
    }

    void aBacklogQuotaCanKeepProducersOut() throws Exception {
        String namespace = freshNamespace(), topic = namespace + "/freight";
        admin.topics().createSubscription(topic, "billing", MessageId.earliest);
        publish(topic, range(0, 5));
        var failing = BacklogQuota.builder().limitSize(1).retentionPolicy(BacklogQuota.RetentionPolicy.producer_exception);
        admin.namespaces().setBacklogQuota(namespace, failing.build());
        Check.eventually("the owner hears of it", () -> {
            try (var producer = producer(topic).create()) {
                return false;
            } catch (PulsarClientException.ProducerBlockedQuotaExceededException refusal) {
                return true;
            }
        });
        admin.topics().skipAllMessages(topic, "billing");
        publish(topic, List.of(5));
    }

    void aPeekShowsAMessageAndMovesNothing() throws Exception {
        String topic = freshTopic();
        admin.topics().createSubscription(topic, "billing", MessageId.earliest);
        try (var single = producer(topic).create(); var batching = batchingProducer(topic, 2).create()) {
            var id = (MessageIdAdv) single.newMessage().key("berth-4").value(payload(0)).send();
            publish(batching, range(1, 3));
            Check.equal("berth-4", admin.topics().getMessageById(topic, id.getLedgerId(), id.getEntryId()).getKey());
        }
        Check.equal(range(0, 3), numbers(admin.topics().peekMessages(topic, "billing", 9)));
        expectUnacked(topic, range(0, 3));
    }

    void aPeekShowsWhatAConsumerSees() throws Exception {
        String topic = freshTopic();
        admin.topics().createSubscription(topic, "billing", MessageId.earliest);
        try (var single = client.newProducer(Schema.STRING).topic(topic).enableBatching(false).create()) {
            single.newMessage().property("port", "G\u00f6teborg \ud83d\ude9a").eventTime(1234567)
                .keyBytes(new byte[] {1, 2}).orderingKey(new byte[] {3}).value("scan").send();
            single.newMessage().key("berth-4").eventTime(1_800_000_000_000_123L).value(null).send();
        }
        var peeked = admin.topics().peekMessages(topic, "billing", 2);
        var first = peeked.get(0);
        Check.equal("G\u00f6teborg \ud83d\ude9a", first.getProperty("port"));
        Check.equal(1234567L, first.getEventTime());
        Check.equal("[1, 2] [3]", Arrays.toString(first.getKeyBytes()) + " " + Arrays.toString(first.getOrderingKey()));
        Check.equal(8, first.getSchemaVersion().length);
        Check.equal(1_800_000_000_000_123L, peeked.get(1).getEventTime());
        Check.equal(true, peeked.get(1).getData() == null);
        try (var single = client.newProducer(Schema.STRING).topic(topic).enableBatching(false).create()) {
            // The library would show this key as null.
            var id = (MessageIdAdv) single.newMessage().key("G\u00f6teborg").value("scan").send();
            Check.refused(PulsarAdminException.class, () -> admin.topics().getMessageById(topic, id.getLedgerId(), id.getEntryId()));
        }
    }

    void aTerminationNamesWhatWaitsBehindATransaction() throws Exception {
        String topic = freshTopic();
        try (var transactional = PulsarClient.builder().serviceUrl(admin.lookups().lookupTopic(topic)).enableTransaction(true).build()) {
            var producer = transactional.newProducer().topic(topic).enableBatching(false).sendTimeout(0, TimeUnit.SECONDS).create();
            var open = transactional.newTransaction().withTransactionTimeout(1, TimeUnit.HOURS).build().get();
            producer.newMessage(open).value(payload(0)).send();
            MessageId last = producer.send(payload(1));
            Check.equal(0, last.compareTo(admin.topics().terminateTopic(topic)));
            open.commit().get();
        }
    }

    void aTerminatedTopicEnds() throws Exception {
        String topic = freshTopic();
        List<MessageId> ids = publish(topic, range(0, 3));
        Check.equal(0, ids.get(2).compareTo(admin.topics().terminateTopic(topic)));
        Check.refused(PulsarClientException.TopicTerminatedException.class, () -> producer(topic).create());
        try (var reader = reader(topic, MessageId.earliest).create()) {
            expect(reader, range(0, 3));
            Check.eventually("the reader learns of the end", reader::hasReachedEndOfTopic);
        }
    }

    void aNonPersistentTopicHasNoPast() throws Exception {
        String namespace = freshNamespace(), topic = "non-persistent://" + namespace + "/gossip";
        publish(topic, List.of(0));
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            publish(namespace + "/gossip", List.of(1));
            publish(topic, List.of(2));
            expect(consumer, List.of(2));
            Check.equal(2L, admin.topics().getStats(topic).getMsgInCounter());
        }
        expectUnacked(topic, List.of());
        Check.equal(Set.of(topic, "persistent://" + namespace + "/gossip"), Set.copyOf(admin.topics().getList(namespace)));
    }

    void aNonPersistentTopicDeliversAtMostOnce() throws Exception {
        String topic = "non-persistent://" + freshNamespace() + "/gossip";
        var leaver = consumer(topic, SubscriptionType.Shared).subscribe();
        publish(topic, List.of(0));
        leaver.acknowledge(leaver.receive(30, TimeUnit.SECONDS));
        try (var heir = consumer(topic, SubscriptionType.Shared).subscribe()) {
            leaver.close();
            publish(topic, List.of(1));
            expect(heir, List.of(1));
        }
    }

    void aNamespaceCanForbidCreationByUse() throws Exception {
        String namespace = freshNamespace(), topic = namespace + "/freight";
        admin.namespaces().setAutoTopicCreation(namespace, AutoTopicCreationOverride.builder().allowAutoTopicCreation(false).build());
        Check.refused(PulsarClientException.TopicDoesNotExistException.class, () -> producer(topic).create());
        admin.topics().createNonPartitionedTopic(topic);
        publish(topic, List.of(0));
    }

    void statisticsComeFromWhicheverBrokerOwnsTheTopic() throws Exception {
        for (int round = 0; round < 8; round++) {
            String topic = freshTopic();
            try (var consumer = consumer(topic, SubscriptionType.Shared).consumerName("clerk").subscribe();
                    var producer = producer(topic).producerName("crane").create()) {
                List<MessageId> ids = publish(producer, range(0, 5));
                consumer.acknowledge(expect(consumer, range(0, 5)).get(0));
                TopicStats stats = admin.topics().getStats(topic);
                SubscriptionStats billing = stats.getSubscriptions().get("billing");
                Check.equal(List.of(5L, 5L, "crane"), List.of(stats.getMsgInCounter(), stats.getMsgOutCounter(), stats.getPublishers().get(0).getProducerName()));
                Check.equal(List.of(4L, 4L, "Shared", "clerk"), List.of(billing.getMsgBacklog(), billing.getUnackedMessages(), billing.getType(), billing.getConsumers().get(0).getConsumerName()));
                Check.equal(5L, admin.topics().getInternalStats(topic).ledgers.get(0).entries);
                Check.equal(0, ids.get(4).compareTo(admin.topics().getLastMessageId(topic)));
            }
        }
        Check.refused(NotFoundException.class, () -> admin.topics().getStats(freshTopic()));
    }

    void subscriptionsAreCreatedMovedAndDeleted() throws Exception {
        String topic = freshTopic();
        admin.topics().createSubscription(topic, "billing", MessageId.latest);
        Check.refused(ConflictException.class, () -> admin.topics().createSubscription(topic, "billing", MessageId.latest));
        List<MessageId> ids = publish(topic, range(0, 6));
        admin.topics().skipMessages(topic, "billing", 2);
        Check.equal(4L, backlog(topic));
        admin.topics().skipAllMessages(topic, "billing");
        Check.equal(0L, backlog(topic));
        admin.topics().resetCursor(topic, "billing", 0L);
        Check.equal(6L, backlog(topic));
        admin.topics().resetCursor(topic, "billing", ids.get(2), true);
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe()) {
            expect(consumer, range(3, 6));
            Check.refused(PreconditionFailedException.class, () -> admin.topics().deleteSubscription(topic, "billing"));
        }
        admin.topics().deleteSubscription(topic, "billing");
        Check.equal(List.of(), admin.topics().getSubscriptions(topic));
    }

    private long backlog(String topic) throws Exception {
        return admin.topics().getStats(topic).getSubscriptions().get("billing").getMsgBacklog();
    }

    void clientsCarryOnThroughAnUnloadAndADeletedTopicStartsAfresh() throws Exception {
        String topic = freshTopic();
        try (var consumer = consumer(topic, SubscriptionType.Exclusive).subscribe(); var producer = producer(topic).create()) {
            admin.topics().unload(topic);
            publish(producer, range(0, 3));
            expect(consumer, range(0, 3));
            Check.refused(PreconditionFailedException.class, () -> admin.topics().delete(topic));
        }
        admin.topics().delete(topic);
        Check.refused(NotFoundException.class, () -> admin.topics().delete(topic));
        Check.that(!admin.topics().getList("public/default").contains(topic), "it is still listed");
        expectUnacked(topic, List.of());
    }

    void aClientMayLookUpOverHttp() throws Exception {
        String topic = freshTopic();
        admin.topics().createPartitionedTopic(topic, 4);
        try (var overHttp = PulsarClient.builder().serviceUrl(httpUrl).build();
                var consumer = consumer(topic, SubscriptionType.Shared).subscribe();
                var producer = overHttp.newProducer().topic(topic).enableBatching(false).create()) {
            publish(producer, range(0, 8));
            Check.equal(range(0, 8), sorted(numbers(receive(consumer, 8))));
        }
    }
}
