//! The list of planted bugs.

use strum::{Display, EnumIter, EnumProperty, EnumString};

/// A mistake that the checks must be able to catch.
///
/// The simulator must catch it, unless it is out of the simulator's reach. Then its property `caught_by`
/// names the test that plants it and sees it fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumIter, EnumProperty, EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Bug {
    /// A storage node answers an append before the journal is synced.
    AckBeforeFsync,
    /// A migration takes a silent server for one that has sent all of a topic.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationReadsUntilSilence,
    /// A migration takes a silent server for one that has sent all that a subscription is owed.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationListsUntilSilence,
    /// A migration counts entries towards a backlog although they have expired since they came.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationCountsExpiredEntries,
    /// A migration sends its first copy together with others, so that nothing shows if only that one is refused.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationSendsFirstCopyWithOthers,
    /// The way back of a migration does not check that the old source's last message is the one that was copied last.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationTrustsNote,
    /// A migration takes the IDs in the stamps of an earlier leg for IDs of the present source.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationTrustsEarlierLegs,
    /// A migration counts chunks towards a backlog on Ledgerline, which is owed only each message's last.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationCountsEarlyChunks,
    /// A copied message keeps the number that its schema had on the source.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationKeepsSchemaNumbers,
    /// A migration resumes from the target's last message without checking those before it.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationTrustsLastCopy,
    /// A migration looks for the target's end while a killed process's sends may still be stored.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationResumesBeforeClaiming,
    /// A migration leaves a chunked message behind if its first chunk was before the start of the reading.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationSkipsHeadlessChunks,
    /// A migration acks everything up to and including the first message that is owed.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationFloorTakesFirstOwed,
    /// A migration finishes although the target would not deliver a message that is owed.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationIgnoresMissingMessage,
    /// A migration leaves the acks inside batches behind.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationForgetsBatchAcks,
    /// A migration takes Pulsar's receipt of an ack for proof that it is saved.
    #[strum(props(caught_by = "every_planted_bug_of_a_migration_is_caught"))]
    MigrationTrustsAckReceipts,
    /// The flat path sends new entries while older ones are parked.
    #[strum(props(caught_by = "a_flat_path_that_differs_is_caught"))]
    FlatPathForgetsParked,
    /// The flat path sends a delayed entry at once.
    #[strum(props(caught_by = "a_flat_path_that_differs_is_caught"))]
    FlatPathIgnoresDelay,
    /// The flat path takes an ack of a part of a batch for one of the whole.
    #[strum(props(caught_by = "a_flat_path_that_differs_is_caught"))]
    FlatPathAcksWholeBatch,
    /// The flat path stores a send whose producer may still be resending.
    #[strum(props(caught_by = "a_flat_path_that_differs_is_caught"))]
    FlatPathStoresResends,
    /// Every subscription is saved under an ID that is one too high. No client can tell, but a refactoring must not do it.
    #[strum(props(caught_by = "a_wrong_id_in_a_saved_record_changes_the_digest"))]
    SkipSubscriptionId,
    /// An ack does not mark its topic as unsaved.
    #[strum(props(caught_by = "an_ack_that_leaves_its_topic_unmarked_is_caught_at_once"))]
    AckLeavesTopicUnmarked,
    /// A new owner passes over the record of a topic's termination.
    #[strum(props(caught_by = "a_record_that_would_not_be_loaded_is_caught_as_its_snapshot_is_made"))]
    LoadForgetsTermination,
    /// A takeover takes an entry's index for a part of what its producer sent.
    #[strum(props(caught_by = "a_resend_is_stored_once_after_a_takeover_although_its_entry_has_an_index"))]
    FingerprintCoversIndex,
    /// A takeover does not count the messages beyond the checkpoint.
    #[strum(props(caught_by = "indices_go_on_through_a_takeover"))]
    ReplayForgetsIndex,
    /// Indices go on from the last that has survived an accepted loss.
    #[strum(props(caught_by = "no_index_is_used_again_after_an_accepted_loss"))]
    IndexSurvivesLoss,
    /// A deposed owner says at which index its topic ends.
    #[strum(props(caught_by = "an_owner_that_can_confirm_nothing_locates_nothing"))]
    LocateWithoutBarrier,
    /// A topic takes any batch for the first of a producer of Kafka's that it does not know.
    #[strum(props(caught_by = "a_second_batch_is_not_stored_before_the_first"))]
    UnknownProducerBeginsAnywhere,
    /// The resend of such a batch is answered while the original is not confirmed.
    #[strum(props(caught_by = "a_resend_waits_for_its_original"))]
    ResendAnsweredAtOnce,
    /// A takeover does not note the batches beyond the checkpoint.
    #[strum(props(needs = "kafka"))]
    ReplayForgetsSeries,
    /// A group's subscription follows a commit that a later one has overtaken.
    #[strum(props(caught_by = "a_late_letter_does_not_move_a_hold_past_its_commit"))]
    LateFollowCounts,
    /// Any leap of the generations is taken for a salvage, so a group keeps its offset in a deleted topic.
    #[strum(props(caught_by = "a_deleted_topics_offset_is_void_in_every_later_era"))]
    AnyEraKeepsOffset,
    /// A deletion of records takes what a group has yet to read.
    #[strum(props(caught_by = "a_deletion_of_records_stops_at_a_groups_offset"))]
    DeletionPassesHolds,
    /// A request for offsets is refused with a code after which librdkafka does not ask again.
    #[strum(props(caught_by = "an_offset_is_not_told_while_its_topics_owner_cannot_vouch_for_it"))]
    OffsetsRefusedByCode,
    /// A group holds only the partitions in which it has committed.
    #[strum(props(caught_by = "a_commit_holds_the_groups_other_partitions_whole"))]
    QuietPartitionIsNotHeld,
    /// A commit holds nothing in a partition that has never had a client.
    #[strum(props(caught_by = "a_commit_holds_a_partition_that_has_never_been_used"))]
    UnusedPartitionIsNotHeld,
    /// A producer that its topic has forgotten is never taken up again.
    #[strum(props(caught_by = "a_forgotten_producer_is_taken_up_at_its_oldest_batch"))]
    UnknownProducerStaysUnknown,
    /// A batch of Kafka's is taken for a resend by its numbers alone.
    #[strum(props(caught_by = "other_records_under_a_stored_batchs_numbers_get_no_receipt"))]
    NumbersMakeAResend,
    /// The batches of a producer of Kafka's whose attach is refused fail, even if they are stored.
    #[strum(props(caught_by = "a_stored_batch_gets_its_receipt_from_a_topic_that_refuses_producers"))]
    RefusedAttachFailsResends,
    /// A resend from before its producer's last five batches is taken to be out of order.
    #[strum(props(caught_by = "a_resend_from_before_the_last_five_batches_counts_as_stored"))]
    OldResendIsOutOfOrder,
    /// A batch of Kafka's that may have been appended is refused for good when its shard moves.
    #[strum(props(needs = "kafka"))]
    AppendedBatchIsRefused,
    /// A member is given its assignment before that is saved.
    #[strum(props(caught_by = "an_assignment_is_told_only_once_it_is_saved"))]
    SyncBeforeSaved,
    /// A commit is taken from a member of an earlier generation.
    #[strum(props(caught_by = "a_member_that_has_been_replaced_commits_nothing"))]
    FormerMemberCommits,
    /// A first commit, or one that goes back, does not wait for its hold.
    #[strum(props(caught_by = "a_commit_that_goes_back_waits_for_its_hold"))]
    CommitBeforeHold,
    /// A commit is answered before it is durable.
    #[strum(props(needs = "kafka"))]
    CommitBeforeSaved,
    /// A group's hold is loosened or ended before the commit or the deletion that allows it is durable.
    #[strum(props(caught_by = "the_seeds_notice_a_hold_that_passes_its_offset"))]
    HoldLoosenedBeforeDurable,
    /// A home's new owner does not bring the holds in line with the records that it finds.
    #[strum(props(caught_by = "the_seeds_notice_a_hold_that_stays_behind"))]
    SuccessorLeavesHolds,
    /// An owner begins a roll although the metadata store has not answered its probe, and so confirms nothing without that.
    #[strum(props(caught_by = "a_roll_that_waits_for_etcd_is_noticed"))]
    RollWithoutProbe,
    /// A home that has been deposed tells a group's offsets.
    #[strum(props(caught_by = "offsets_are_told_only_after_a_barrier"))]
    OffsetsWithoutBarrier,
    /// A source's checkpoint passes entries whose pointers are not confirmed, and nothing says so.
    #[strum(props(caught_by = "a_checkpoint_that_is_ahead_of_its_pointers_says_so"))]
    CheckpointAheadOfPointers,
    /// A takeover gives new pointers to entries that have recovered ones.
    RecoveredPointersIgnored,
    /// An entry that is recovered without its pointer never gets one.
    RecoveredEntryGetsNoPointer,
    /// A pointer that is recovered without its entry leads to whichever takes that offset.
    #[strum(props(caught_by = "a_pointer_whose_entry_was_lost_does_not_lead_to_the_resend"))]
    DanglingPointerStands,
    /// All the entries of one read of a feed are looked for in the generation of the first.
    GatherIgnoresGenerations,
    /// Retention takes entries that a feed's subscription has not acked.
    SourceIgnoresFeed,
    /// So does a topic's deletion.
    DeletedSourceIgnoresFeed,
    /// A snapshot leaves out the name of a deleted topic that a feed still shows.
    DeletedSourceLosesName,
    /// A feed shows the chunks of different topics under the uuids that their producers chose.
    FeedKeepsUuid,
    /// A feed gives up an unfinished message whose last chunk its source would still take.
    #[strum(props(caught_by = "a_feed_awaits_a_last_chunk_for_as_long_as_its_source_does"))]
    FeedGivesUpChunksFirst,
    /// A feed shows a message under its topic's number for its schema.
    #[strum(props(needs = "schemas"))]
    FeedKeepsSchemaVersion,
    /// A source believes that it needs no numbers for its schemas, although the catalogue was asked before its feed began.
    #[strum(props(
        caught_by = "an_admission_from_before_a_feed_does_not_say_that_its_source_needs_no_numbers"
    ))]
    FeedTrustsEarlierAdmission,
    /// A source takes messages as soon as it has heard its feed's numbers for its schemas, and before it has saved them.
    #[strum(props(caught_by = "a_takeover_recovers_no_message_without_its_feeds_numbers"))]
    FeedUsesUnsavedNumbers,
    /// While the catalogue does not answer, Kafka's clients are told that any name which is not known to have partitions has one.
    #[strum(props(caught_by = "without_the_catalogue_only_its_owner_says_that_a_plain_topic_exists"))]
    AnyNameIsAPlainTopic,
    /// A storage node answers a recovery's copy before the journal is synced.
    CopyAckedEarly,
    /// A new chunk is synced, but the directory that names it is not.
    NoNameSync,
    /// A chunk gets its name before it is synced.
    DraftUnsynced,
    /// The journal may be reused as soon as a flush has begun.
    #[strum(props(caught_by = "wrong_orders_of_writes_are_caught"))]
    FlushUnpinsEarly,
    /// A segment that a flush may keep also takes the first batch of the next buffer.
    #[strum(props(caught_by = "keeping_a_segment_that_holds_the_next_buffers_entries_is_caught"))]
    CutComesLate,
    /// A rewrite removes its chunks before their successor is durable.
    #[strum(props(caught_by = "wrong_orders_of_writes_are_caught"))]
    SourcesRemovedFirst,
    /// A group's index is written while one of its chunks is still a draft.
    #[strum(props(caught_by = "an_index_waits_for_every_chunk_of_its_group"))]
    IndexOvertakesChunk,
    /// A fence is answered from memory, although unconfirmed entries have left it.
    FenceSkipsArchive,
    /// A rewrite leaves out what it could not read, and so turns damage into absence.
    #[strum(props(caught_by = "a_rewrite_that_leaves_damage_out_is_caught"))]
    RewriteDropsDamage,
    /// A read, a fence or a survey that is overtaken by a rewrite believes that what has moved is gone.
    #[strum(props(caught_by = "a_read_that_does_not_follow_a_rewrite_is_caught"))]
    RewriteRace,
    /// The journal is opened without `O_DSYNC`.
    #[strum(props(caught_by = "a_missing_sync_is_caught"))]
    NoDsync,
    /// No file is ever passed to `fdatasync`.
    #[strum(props(caught_by = "a_missing_sync_is_caught"))]
    NoFdatasync,
    /// The data directory is never synced.
    #[strum(props(caught_by = "a_missing_sync_is_caught"))]
    NoDirsync,
    /// The identity file gets its name before it is synced.
    #[strum(props(caught_by = "an_unsynced_identity_or_metadata_file_is_caught"))]
    IdentityUnsynced,
    /// `standalone` commits to its metadata file without a sync.
    #[strum(props(caught_by = "an_unsynced_identity_or_metadata_file_is_caught"))]
    MetadataUnsynced,
    /// A node vouches for what it finds in its journal without syncing that first.
    #[strum(props(caught_by = "a_replay_without_a_sync_is_caught"))]
    ReplayUnsynced,
    /// A process that starts reads its files through whatever the page cache holds of them.
    #[strum(props(caught_by = "a_restart_that_trusts_the_page_cache_is_caught"))]
    TrustPageCache,
    /// A failed write to the journal is reported as done.
    #[strum(props(caught_by = "a_swallowed_disk_error_is_caught"))]
    SwallowEio,
    /// A failed sync of a file is reported as done.
    #[strum(props(caught_by = "a_swallowed_disk_error_is_caught"))]
    SwallowFailedSync,
    /// A trim overwrites a repair that changed the same record after the trim had read it.
    #[strum(props(caught_by = "a_trim_that_overwrites_a_repair_is_caught"))]
    TrimUnguarded,
    /// An etcd member answers reads from its own copy, without asking the others whether that is current.
    #[strum(props(caught_by = "a_member_without_a_quorum_answers_no_read"))]
    StaleReads,
    /// Two transactions share one of etcd's although one writes what the other is guarded by.
    #[strum(props(caught_by = "a_batch_that_ignores_a_clash_of_guards_is_caught"))]
    BatchGuardClash,
    /// A barrier passes on any Qa seats, although they share no write set.
    #[strum(props(caught_by = "catches_a_barrier_across_write_sets"))]
    BarrierAnyTwo,
    /// Replies about the generation before a roll count for the one after it.
    OldAcksCount,
    /// A seat's answer to a frame counts for the generations that it refused too.
    RefusalsCount,
    /// A frame that is sent again lacks appends that still need a quorum.
    RepeatLeavesOut,
    /// A lane's heartbeats go on speaking for a shard that it has lost, or whose roll is stuck.
    #[strum(props(caught_by = "a_shard_whose_roll_is_stuck_moves_although_its_lane_is_heard"))]
    HoldNeverEnds,
    /// A lane sends a link more than it answers, up to the lane's own bound.
    #[strum(props(caught_by = "a_lane_is_held_back_once_its_quorum_is_late"))]
    NoWindow,
    /// A seat outside the ack quorum holds its lane back until it has stopped answering altogether.
    #[strum(props(caught_by = "a_third_seat_that_holds_its_lane_back_is_caught"))]
    ThirdSeatHoldsLane,
    /// A repair stays with the target that was first drawn, however slow that is.
    #[strum(props(caught_by = "a_repair_that_waits_for_its_slowest_target_is_caught"))]
    NoStealing,
    /// Lanes keep to the few nodes that they share, however their load rises.
    #[strum(props(caught_by = "lanes_that_keep_to_too_few_nodes_are_caught"))]
    SharingIgnoresLoad,
    /// Recovery ends a ledger although as many seats admit losses as an entry had copies.
    TwoLossesOk,
    /// The balancer evens out the number of shards, whatever their traffic.
    #[strum(props(caught_by = "a_balancer_that_misjudges_a_loaded_cluster_is_caught"))]
    BalanceByCount,
    /// The balancer goes by the messages that a lane has carried, even if its work waits.
    #[strum(props(caught_by = "a_balancer_that_feeds_a_starved_broker_is_caught"))]
    FeedTheStarved,
    /// The balancer takes a dead broker, whose shards have all been taken over, for one that has just joined.
    #[strum(props(caught_by = "no_move_is_planned_to_a_dead_broker_while_its_lease_lasts"))]
    PlanForTheDead,
    /// The balancer takes a shard that has just moved for an idle one.
    #[strum(props(caught_by = "a_balancer_that_misjudges_a_loaded_cluster_is_caught"))]
    ForgetMovedLoad,
    /// Recovery decides on the first fence reply.
    OneFenceReplySuffices,
    /// Recovery takes the first part of a seat's answer for all of it.
    FirstPartIsAll,
    /// Recovery counts a node that has synced only the first part of its copy.
    FirstCopiedPartIsAll,
    /// Recovery takes a seat's silence for a denial.
    TimeoutIsAbsent,
    /// Recovery trusts the denial of a node that has restarted.
    DoubtfulIsSure,
    /// A restarted node takes appends that were meant for its earlier incarnation.
    RestartDoesNotFence,
    /// Recovery closes a generation without copying what it found to an ack quorum.
    NoCopy,
    /// The owner goes on confirming while its roll is in flight.
    ConfirmDuringRoll,
    /// The owner gives up a roll whose outcome it does not know.
    AbandonRoll,
    /// An entry is delivered before it is confirmed.
    DeliverBeforeConfirmed,
    /// A barrier passes without asking the seats.
    NoBarrier,
    /// A new owner forgets the producers' fingerprints.
    ForgetDeduplication,
    /// A new owner does not recognise a forwarded message that it found beyond the checkpoint.
    ForgetStrays,
    /// Pulsar's rule by sequence number applies although no policy asks for it.
    AlwaysByNumber,
    /// Two sends with one sequence number have one fingerprint.
    FingerprintOnlyTheNumber,
    /// One stored entry excuses any number of sends with its bytes.
    OneEntryExcusesMany,
    /// Sends are still taken for resends after one that was new.
    ResendsNeverEnd,
    /// A producer that says that it is new is believed to have something to resend.
    NewProducerResends,
    /// Fingerprints go once a ping has been sent, without waiting for its answer.
    PingIsPong,
    /// A pong also removes the fingerprints whose receipts were sent after its ping.
    PongVouchesForLaterReceipts,
    /// A pong also removes the fingerprints that other producers left under the same name.
    PongVouchesForNamesakes,
    /// Any client that closes a producer is believed never to resend.
    EveryCloseIsFinal,
    /// An ack's receipt is sent before the ack is confirmed.
    ReceiptBeforeDurable,
    /// A reader that returns after a seek is believed to have had the message that it has sought to.
    #[strum(props(caught_by = "a_broker_that_passes_over_a_sought_message_is_caught"))]
    SoughtIsTaken,
    /// A damaged copy is reported as if the entry had never arrived.
    DamageIsAbsence,
    /// A producer's send is stored although an earlier one failed.
    StoreAfterFailedSend,
    /// A repair's target takes the seat before it has all of its entries.
    MoveSeatEarly,
    /// A node calls itself caught up before it has fetched what it lacks.
    CaughtUpEarly,
    /// A node drops a generation that has no record yet because it is still open.
    DropOpenGeneration,
    /// Retention deletes messages that a subscription has not acked.
    TrimUnacked,
    /// A subscription's count of dropped entries includes those that it had acked.
    AckedCountsAsDropped,
    /// A backlog limit counts the acked messages that follow an unacked one.
    LimitCountsAcked,
    /// A build decodes the state ledger differently from the one that wrote it, under the same version.
    #[strum(props(caught_by = "a_broker_that_cannot_read_a_shard_is_not_ready_and_hands_it_back"))]
    MisreadsState,
    /// A message counts as stored at the time that its producer's clock shows.
    TrustProducersClock,
    /// An entry that a takeover recovers expires by the time of its append, so its resend may find it gone.
    RecoveredEntryKeepsItsAge,
    /// A last chunk is stored although its message claims more bytes than its chunks have.
    BelieveChunkedSize,
    /// A broker that cannot reach storage stands aside although no other can either.
    #[strum(props(caught_by = "a_broker_that_stands_aside_needlessly_is_caught"))]
    AsideWithoutHeir,
    /// A machine is sick when it is slow, although its peers are as slow.
    #[strum(props(caught_by = "a_wrong_verdict_on_a_machine_is_caught"))]
    JudgeWithoutPeers,
    /// A lane leaves a storage node that has been late for half a second, however often others are and recover.
    #[strum(props(caught_by = "a_wrong_verdict_on_a_machine_is_caught"))]
    FleeBriefSlowness,
    /// A lane asks a further shard to roll to an underused node, although an earlier one has yet to.
    #[strum(props(caught_by = "shards_do_not_swing_between_two_nodes"))]
    SpreadAllAtOnce,
    /// While any storage node is silent, a lane pings them all, however many there are.
    #[strum(props(caught_by = "a_lane_that_calls_every_node_is_caught"))]
    CallEveryNode,
    /// A disk that was slow, and has been left idle, is never measured again.
    #[strum(props(caught_by = "a_wrong_verdict_on_a_machine_is_caught"))]
    NeverProbeDisk,
    /// A broker that was deposed during a pause takes shards again before the next.
    #[strum(props(caught_by = "a_wrong_verdict_on_a_machine_is_caught"))]
    ForgetPauses,
    /// A broker stands aside although it is slow only because it does more than the others.
    #[strum(props(caught_by = "a_wrong_verdict_on_a_machine_is_caught"))]
    LoadIsSickness,
    /// A broker that has just paused itself deposes another as soon as ever.
    #[strum(props(caught_by = "a_wrong_verdict_on_a_machine_is_caught"))]
    HastyWhenLate,
    /// A broker that has no clients stands aside although none was sent to it.
    #[strum(props(caught_by = "a_broker_that_stands_aside_needlessly_is_caught"))]
    IdleIsUnreached,
    /// A storage node notes a change of the limits although a broker may still rely on its word for the old ones.
    #[strum(props(caught_by = "a_lease_that_outlasts_a_change_of_the_limits_is_caught"))]
    NoteBeforeWordEnds,
    /// One seat of each shard is enough to say that the limits are current.
    #[strum(props(caught_by = "a_lease_that_outlasts_a_change_of_the_limits_is_caught"))]
    OneSeatSpeaksForEtcd,
    /// A subscription is made however long its request was held up.
    #[strum(props(caught_by = "a_change_that_leaves_the_partitions_unlike_is_caught"))]
    ChangeIgnoresItsMark,
    /// A growth copies the subscriptions only before it lists the new partitions.
    #[strum(props(caught_by = "a_change_that_leaves_the_partitions_unlike_is_caught"))]
    GrowthCopiesTooEarly,
    /// A growth copies a subscription that has been deleted since it was listed.
    #[strum(props(caught_by = "a_change_that_leaves_the_partitions_unlike_is_caught"))]
    GrowthCopiesTheDeleted,
    /// A growth takes back another's copies although that one has listed their partitions.
    #[strum(props(caught_by = "a_change_that_leaves_the_partitions_unlike_is_caught"))]
    GrowthTakesBackTheListed,
    /// An abandoned deletion is forgotten although some partitions are left.
    #[strum(props(caught_by = "a_change_that_leaves_the_partitions_unlike_is_caught"))]
    ForgetHalfDeleted,
    /// A clearance deletes topics that it does not hold, and so, if it comes late, their successors.
    #[strum(props(caught_by = "a_clearance_that_takes_too_much_or_too_little_is_caught"))]
    ClearanceTakesTheUnheld,
    /// An operator's change does not wait for a clearance, and makes a topic behind it.
    #[strum(props(caught_by = "a_clearance_that_takes_too_much_or_too_little_is_caught"))]
    ClearanceLetsChangesIn,
    /// A roll call is held only if an operator says that the metadata store was restored.
    RollCallOnlyIfDeclared,
    /// A swap is acknowledged in a Raft term that nobody has vouched for.
    TrustAnyTerm,
    /// A roll call ends once a majority of the storage nodes have signed.
    #[strum(props(caught_by = "catches_a_majority_that_signs"))]
    MajoritySigns,
    /// A node that has signed a roll call still begins a generation that was opened before it.
    #[strum(props(caught_by = "catches_a_signature_that_does_not_fence"))]
    SigningDoesNotFence,
    /// A node signs an earlier roll call than its last.
    #[strum(props(caught_by = "catches_a_node_that_signs_an_earlier_roll_call"))]
    SignEarlierRollCall,
    /// A new node gets seats although no member has noted it.
    #[strum(props(caught_by = "catches_a_join_without_witnesses"))]
    JoinsAreNotWitnessed,
    /// A roll call goes by the racks that a restored store remembers.
    #[strum(props(caught_by = "a_roll_call_waits_for_a_rack_that_could_confirm_alone_in_the_lost_history"))]
    TrustRestoredPledges,
    /// A node whose disk is empty signs a roll call that is under way.
    #[strum(props(caught_by = "catches_an_emptied_disk_that_signs"))]
    EmptiedDiskSigns,
    /// A node deletes its copy of a generation without noting that a later one was opened.
    #[strum(props(caught_by = "a_node_saves_a_later_watermark_before_it_deletes_a_generation"))]
    DropWithoutWatermark,
    /// A node answers a generation's first barrier before it has saved that generation as its watermark.
    #[strum(props(caught_by = "a_first_barrier_waits_until_the_watermark_is_saved"))]
    BarrierBeforeWatermark,
    /// Any generation counts as the store's own if its number is not beyond the open one's.
    JudgeByNumber,
    /// A shard whose record holds a fork is served without an operator's consent.
    ServeDespiteFork,
    /// After a lost history is given up, its generation numbers are used again.
    ReuseGivenUpNumbers,
    /// After an accepted loss, the topics' tags are not raised.
    ReuseGivenUpTags,
    /// A node drops a generation of another history because no record names it.
    DropForeignGeneration,
    /// A node drops its copy of the generation from which a shard went on after giving up a lost history.
    DropCutShortGeneration,
    /// A node drops a generation whose record has never released it.
    DropUnreleased,
    /// An owner has the store trim a ledger without noting that in the contents.
    TrimWithoutNote,
    /// A change of the catalogue is reported as done once one storage node has saved it.
    #[strum(props(caught_by = "a_change_is_saved_once_two_disks_in_two_racks_have_it"))]
    OneCopyOfCatalogue,
    /// A cluster that has forgotten all of its members but one takes that one's copy of the catalogue for enough.
    #[strum(props(caught_by = "the_last_member_saves_nothing_alone"))]
    LastKeeperSavesAlone,
    /// A broker admits a client's schema before its own copy of the schemas has that version.
    #[strum(props(needs = "schemas"))]
    AdmitBeforeMirrored,
    /// A topic's index of schemas is written although another broker has changed it since it was read.
    #[strum(props(needs = "interruptions"))]
    SchemaIndexUnguarded,
    /// A storage node replaces its copy of the catalogue with that of a restored store.
    #[strum(props(caught_by = "the_catalogue_needs_each_of_its_rules"))]
    CopyRestoredStore,
    /// The catalogue is read and changed while a roll call is under way.
    #[strum(props(caught_by = "the_catalogue_needs_each_of_its_rules"))]
    CatalogueDuringRollCall,
    /// A restored store gets back the records that it has lost, but not their deletions.
    #[strum(props(caught_by = "the_catalogue_needs_each_of_its_rules"))]
    ReinstateWithoutDeletions,
    /// A roll call ends although a node has written only a part of its copy back.
    #[strum(props(caught_by = "no_roll_call_ends_on_half_a_catalogue"))]
    EndHalfReinstated,
    /// A rebuilt store goes on numbering generations where the newest contents left off.
    #[strum(props(caught_by = "a_rebuilt_store_numbers_above_every_generation_that_a_node_knows"))]
    RebuildWithoutLeap,
    /// A rebuild takes a closed generation's holders from the contents, although repair may have moved it.
    #[strum(props(caught_by = "catches_a_rebuild_that_believes_the_listed_holders"))]
    BelieveListedHolders,
    /// A rebuild leaves the newest generation with its own seats, although it may have been closed and moved.
    #[strum(props(caught_by = "catches_a_rebuild_that_asks_only_the_seats"))]
    AskOnlySeats,
    /// A rebuild passes over contents that only one node has.
    #[strum(props(caught_by = "catches_a_rebuild_that_wants_two_copies_of_the_contents"))]
    ContentsOnTwoNodes,
    /// A rebuild lists ledgers that have been trimmed since the contents were written.
    RebuildForgetsTrims,
    /// A rebuild counts although a node has served since it was surveyed.
    #[strum(props(caught_by = "a_rebuild_does_not_count_if_a_node_has_restarted_meanwhile"))]
    SurveyWithoutFence,
    /// A volume is put in force once one seat has vouched for it.
    MergeOnOneVouch,
    /// A node vouches for a draft that it has yet to copy.
    VouchUnread,
    /// A volume is put in force although a node has restarted since it vouched, perhaps on an old disk.
    #[strum(props(caught_by = "catches_a_vouch_that_outlives_a_restart"))]
    VouchOutlivesRestart,
    /// A new owner takes a draft for a volume that is in force.
    DraftIsHistory,
    /// A volume's sources are deleted while the newest confirmed contents still list them.
    #[strum(props(caught_by = "catches_sources_that_go_before_the_contents_are_confirmed"))]
    DropSourcesAtOnce,
    /// A volume's ledgers are trimmed while its sources still have records, which then count again.
    #[strum(props(caught_by = "catches_a_volume_that_goes_before_its_sources"))]
    TrimVolumeFirst,
    /// A read that a merge overtakes asks the volume for the source's entry numbers.
    #[strum(props(caught_by = "a_read_that_a_merge_overtakes_asks_for_the_same_entries"))]
    ReadKeepsItsNumbers,
    /// A record is marked as archived when its upload starts.
    #[strum(props(needs = "bucket"))]
    ArchivedBeforeUpload,
    /// A head is written whether or not its packs have been.
    #[strum(props(needs = "bucket"))]
    HeadBeforePacks,
    /// A read takes a missing object for entries that are gone.
    #[strum(props(needs = "bucket"))]
    MissingObjectIsTrimmed,
    /// A generation leaves the disks before confirmed contents show it as archived.
    #[strum(props(needs = "bucket"))]
    LeaveDisksUnlisted,
    /// A sweep deletes generations that are later than its owner's open one.
    #[strum(props(caught_by = "a_sweep_deletes_only_what_has_had_no_record_for_long"))]
    SweepBeyondOpen,
    /// A sweep deletes the generations that an index stands for.
    #[strum(props(caught_by = "a_sweep_deletes_only_what_has_had_no_record_for_long"))]
    SweepMergedOriginals,
    /// A gather looks for a ledger's entries in a volume where another ledger's are.
    #[strum(props(caught_by = "a_feed_in_a_volume_is_given_the_entries_that_it_names"))]
    SectionOfAnotherLedger,
    /// A feed's subscription keeps its turn at the bucket for good.
    #[strum(props(caught_by = "a_feed_that_falls_idle_gives_up_its_turn"))]
    IdleFeedKeepsItsTurn,
    /// A scrub that has read the first generations of a volume passes over the rest.
    #[strum(props(needs = "bucket"))]
    ScrubSkipsWhatWasMerged,
    /// An owner begins a round of the scrub without having shown that it has no successor.
    #[strum(props(needs = "bucket"))]
    DeposedOwnerScrubs,
    /// A round of the scrub leaves out a generation that has been read back, and has yet to leave the disks.
    #[strum(props(needs = "bucket"))]
    ScrubOmitsWhatIsLeaving,
    /// A round of the scrub vouches for a restore point from before its end, some of which it may not have read.
    #[strum(props(caught_by = "a_restore_says_what_was_read_now_and_what_the_scrub_vouches_for"))]
    ScrubVouchesForThePast,
    /// A topic lets go of some of the ledgers that are being merged.
    TrimInsideMerge,
    /// A request goes ahead without the page that says which message it names.
    RequestWithoutPage,
    /// While a rack is away, its seat goes to a second node of another rack.
    HealthBeforeRacks,
    /// A recovery counts a copy in the rack that has the other.
    #[strum(props(caught_by = "a_recovered_entry_is_copied_to_a_second_rack"))]
    CopyWithinRack,
    /// Repair leaves a generation that has all its copies in too few racks.
    NoRespread,
    /// A broker that is away leaves a failed owner's shards to those at home, although none of them is left.
    #[strum(props(caught_by = "any_region_takes_over_from_home_and_gives_the_shards_back"))]
    WaitForHome,
    /// The balancer counts the brokers that are away like those at home.
    #[strum(props(caught_by = "any_region_takes_over_from_home_and_gives_the_shards_back"))]
    NoHomecoming,
    /// A broker whose own region has no storage node left is taken for slow.
    #[strum(props(caught_by = "any_region_takes_over_from_home_and_gives_the_shards_back"))]
    DistanceIsSlowness,
    /// An entry counts as far once it has been sent to the far rack.
    #[strum(props(caught_by = "a_far_point_is_whole_without_the_other_racks"))]
    FarWhenSent,
    /// A generation counts as far although its seat there was left out.
    #[strum(props(caught_by = "a_generation_is_far_only_if_its_owner_has_sent_all_of_it_there"))]
    FarIgnoresHole,
    /// A new owner takes its predecessor's generations for far.
    #[strum(props(caught_by = "a_generation_is_far_only_if_its_owner_has_sent_all_of_it_there"))]
    FarTrustsPredecessor,
    /// A node of the far rack renews a mandate that has run out.
    #[strum(props(caught_by = "a_site_never_serves_beside_the_one_that_has_taken_its_place"))]
    FarWordRevivesMandate,
    /// A promotion does not wait for the mandates that the bucket has given.
    #[strum(props(caught_by = "a_site_never_serves_beside_the_one_that_has_taken_its_place"))]
    PromoteWithoutWaiting,
    /// A coordinator gives out a transaction's number before its block is confirmed.
    #[strum(props(needs = "transactions"))]
    BeginInUnconfirmedBlock,
    /// A coordinator announces an ending before it is confirmed.
    #[strum(props(needs = "transactions"))]
    AnnounceBeforeConfirmed,
    /// A coordinator says that it does not know a transaction, without making sure that it has not been deposed.
    #[strum(props(caught_by = "a_coordinator_that_can_confirm_nothing_refuses_nothing"))]
    RefuseWithoutBarrier,
    /// A coordinator keeps its idle blocks of numbers although their subject has no room left for a transaction.
    #[strum(props(caught_by = "idle_blocks_of_numbers_leave_room_for_the_next_transaction"))]
    IdleBlocksKeepMemory,
    /// A coordinator may forget a commit that a participant has yet to save.
    #[strum(props(needs = "transactions"))]
    ForgetUnsettledCommit,
    /// A coordinator's successor takes the participants that have asked it for all that there are.
    #[strum(props(caught_by = "a_commit_whose_participants_are_not_all_known_is_kept_for_good"))]
    SuccessorTrustsItsList,
    /// A coordinator's successor aborts the transactions that are open.
    #[strum(props(needs = "transactions"))]
    SuccessorAbortsAtOnce,
    /// A participant aborts a transaction of which it has heard nothing for a while.
    #[strum(props(needs = "transactions"))]
    ParticipantTimesOut,
    /// A participant reports a commit before it has saved it.
    #[strum(props(needs = "transactions"))]
    ReportBeforeSaving,
    /// A participant takes a transaction for open without asking its coordinator.
    #[strum(props(needs = "transactions"))]
    AcceptWithoutAsking,
    /// A takeover shows the entries beyond the checkpoint, whatever their transactions.
    #[strum(props(needs = "transactions"))]
    ReplayIgnoresTransactions,
    /// A snapshot leaves out which entries are aborted.
    #[strum(props(needs = "transactions"))]
    SnapshotForgetsAborts,
    /// A lane opens letters and saves acks between its hold and its cut.
    #[strum(props(needs = "backup"))]
    BeatHoldsNothing,
    /// A restore point takes the cut of an owner that has been deposed.
    #[strum(props(needs = "backup"))]
    CutByDeposedOwner,
    /// A restore point is published before the generations that it cuts are in the bucket.
    #[strum(props(needs = "backup"))]
    PointBeforeUpload,
    /// A restore point encloses a generation whose first entries only an earlier series has.
    #[strum(props(needs = "backup"))]
    EnclosureAfterAGap,
    /// A quiet shard does not roll although the keeper lacks its generation's first entries.
    #[strum(props(needs = "backup"))]
    EncloserIgnoresNewSeries,
    /// A restore lists ledgers that had been trimmed before its point.
    #[strum(props(caught_by = "a_deleted_topics_entries_do_not_pass_to_the_next_with_its_ledger"))]
    RestoreForgetsTrims,
    /// A restored cluster numbers its generations on from its point.
    #[strum(props(needs = "backup"))]
    RestoreWithoutSkip,
    /// A transaction that was open at a restore point can be committed in the restored cluster.
    #[strum(props(needs = "backup"))]
    RestoreLeavesTransactionsOpen,
    /// Generations are deleted from the bucket although a restore point needs them.
    #[strum(props(needs = "backup"))]
    ExpiryIgnoresPoints,
    /// They are deleted although a restored cluster reads them.
    #[strum(props(needs = "backup"))]
    ExpiryIgnoresHolds,
    /// A promotion overwrites the marker of a rival's.
    #[strum(props(caught_by = "only_one_of_two_promotions_wins"))]
    PromoteUnconditionally,
    /// A takeover loses the acks that transactions hold.
    #[strum(props(needs = "transactions"))]
    TakeoverLosesHolds,
    /// A batch of Go's is stored as plain, although its subject has announced a transaction.
    #[strum(props(needs = "transactions"))]
    BatchHidesNothing,
    /// A batch is taken for the transaction's that it names, although it may have plain messages.
    #[strum(props(needs = "transactions"))]
    LabelIsBelieved,
    /// A plain ack of Go's is believed, although it also names what a transaction has failed to ack.
    #[strum(props(needs = "transactions"))]
    PlainAckIsBelieved,
    /// A transaction may ack a message that is acked, or that another holds.
    #[strum(props(needs = "transactions"))]
    HoldsNeverConflict,
    /// The last message ID is told without asking whether the undecided transactions have committed.
    #[strum(props(needs = "transactions"))]
    LastIdWithoutAsking,
    /// Pulsar's deduplication goes by the sequence numbers of transactions' sends too.
    #[strum(props(needs = "transactions"))]
    NumberTransactionalSends,
    /// A device's message is acknowledged when its edge passes it on.
    #[strum(props(needs = "devices"))]
    EdgeAnswersAtOnce,
    /// A takeover does not hold the packet IDs of the entries beyond the checkpoint.
    #[strum(props(needs = "devices"))]
    ReplayForgetsHeldIds,
    /// A device that is let in before its earlier will is stored publishes at once.
    #[strum(props(needs = "devices"))]
    PublishBeforeDueWill,
    /// Any message under a packet ID that an earlier connection has left is taken for a resend.
    #[strum(props(needs = "devices"))]
    HeldIdProvesResend,
    /// A connection that replaces another cancels that one's will.
    #[strum(props(needs = "devices"))]
    TakeoverCancelsWill,
    /// A device is told that a packet ID is released before that is saved.
    #[strum(props(needs = "devices", caught_by = "a_release_is_completed_only_once_it_is_saved"))]
    CompleteBeforeRelease,
    /// A topic takes messages from a connection that has been replaced.
    #[strum(props(needs = "devices"))]
    TakeOldEpoch,
    /// A device is told to release a packet ID before its receipt is saved.
    #[strum(props(needs = "devices"))]
    ReleaseBeforeSavedReceipt,
    /// A will is published before the decision to do so is saved.
    #[strum(props(needs = "devices"))]
    WillBeforeDecision,
    /// A device's subscription begins when it first listens, and not where it took the retained messages.
    #[strum(props(needs = "devices"))]
    CursorAfterRetained,
    /// A connection that moves to another lane takes the messages that wait in it for stored.
    #[strum(props(needs = "devices"))]
    MoveSettlesQueue,
    /// An edge takes a delivery in flight for one of the topic that has its link's index now.
    #[strum(props(needs = "devices"))]
    DeliveryKnownByIndex,
    /// An edge sends a message again that its device has acked.
    #[strum(props(needs = "devices"))]
    EdgeForgetsAcks,
    /// While a snapshot copies a home, it leaves out the changes to the sessions that it has copied.
    #[strum(props(needs = "devices", caught_by = "sessions_that_change_during_a_snapshot_are_all_saved"))]
    SnapshotMissesSessionChange,
    /// A pass takes the key of a batch's first message for that of all.
    #[strum(props(needs = "compaction"))]
    BatchHasOneKey,
    /// A table is recorded before its blocks are confirmed.
    #[strum(props(needs = "compaction", caught_by = "an_owner_may_die_at_any_step_of_a_pass"))]
    TableBeforeBlocks,
    /// Retention deletes entries of a compacted topic that are in no table yet.
    #[strum(props(needs = "compaction"))]
    RetentionPassesHorizon,
    /// The old table's blocks are deleted before the new table's record is confirmed.
    #[strum(props(needs = "compaction", caught_by = "an_owner_may_die_at_any_step_of_a_pass"))]
    EarlyTableTrim,
    /// A reader that attaches again is given the newest table.
    #[strum(props(needs = "compaction"))]
    ReaderChangesTable,
    /// A pass drops a tombstone that follows a batch which it cannot open.
    #[strum(props(needs = "compaction"))]
    DropEveryTombstone,
    /// The last message ID names an entry that compaction has removed.
    #[strum(props(needs = "compaction"))]
    LastIdIgnoresTable,
    /// A pass reads beyond the first entry whose transaction is undecided.
    #[strum(props(needs = "compaction"))]
    CompactUndecided,
    /// A broker that has not heard of the cluster's level may still take a shard over.
    #[strum(props(caught_by = "a_broker_that_has_not_heard_of_the_level_takes_no_shard"))]
    SwapIgnoresLevel,
    /// A broker's time follows most of the nodes that answer, and not most of all.
    #[strum(props(caught_by = "no_minority_of_clocks_moves_a_brokers_time"))]
    SilentClocksDoNotCount,
    /// A lane writes at the newest level without waiting for the cluster.
    #[strum(props(needs = "upgrade"))]
    WriteBeforeFinalize,
    /// A rebuilt store keeps the level of the blank cluster, which is the newest.
    #[strum(props(needs = "upgrade"))]
    RebuildFinalizes,
    /// A pass takes aborted entries for messages.
    #[strum(props(needs = "compaction"))]
    CompactAborted,
}

impl Bug {
    /// Whether only Kafka's clients can meet it.
    pub fn needs_kafka(self) -> bool {
        self.get_str("needs") == Some("kafka")
    }

    /// Whether only devices can meet it.
    pub fn needs_devices(self) -> bool {
        self.get_str("needs") == Some("devices")
    }

    /// Whether only a cluster that begins at the first level can meet it.
    pub fn needs_upgrade(self) -> bool {
        self.get_str("needs") == Some("upgrade")
    }

    /// Whether it shows only if something comes between two transactions of a request to the metadata store.
    pub fn needs_interruptions(self) -> bool {
        self.get_str("needs") == Some("interruptions")
    }

    /// Whether only producers with schemas can meet it.
    pub fn needs_schemas(self) -> bool {
        self.get_str("needs") == Some("schemas") || self.needs_interruptions()
    }

    /// Whether only clients that use transactions can meet it.
    pub fn needs_transactions(self) -> bool {
        self.get_str("needs") == Some("transactions") || self.needs_backup()
    }

    /// Whether only a restore from a bucket can show it.
    pub fn needs_backup(self) -> bool {
        self.get_str("needs") == Some("backup")
    }

    /// Whether only a compacted topic can meet it.
    pub fn needs_compaction(self) -> bool {
        self.get_str("needs") == Some("compaction")
    }

    /// Whether only a cluster with a bucket can meet it.
    pub fn needs_bucket(self) -> bool {
        self.get_str("needs") == Some("bucket") || self.needs_backup()
    }

    /// The test that catches it, or `None` if that is the simulator's job.
    pub fn caught_by(self) -> Option<&'static str> {
        self.get_str("caught_by")
    }
}
