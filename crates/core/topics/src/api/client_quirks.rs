//! What the topics need to know of a client's behaviour. The protocol layer knows which clients behave so.

use serde::{Deserialize, Serialize};

/// A client that is not known is assumed to have none of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientQuirks {
    /// A producer says when it is reconnecting, so one that does not say so has nothing to resend.
    pub counts_reconnections: bool,
    /// A producer that the client closes after sending never comes back.
    pub closes_for_good: bool,
    /// How it numbers the messages that its application does not.
    pub counting: Counting,
    /// A producer of a partition may number messages before its first attach is answered, and then counts again.
    pub numbers_before_attaching: bool,
    /// A producer that counts again does so at an attach that looks like its first.
    pub hides_reconnections: bool,
    /// A resend has another publish time than its original, but the same version of its schema.
    pub restamps_resends: bool,
    /// A producer never gives two sends one number, so it takes no late receipt for another send's.
    pub knows_late_receipts: bool,
    /// An attach may overtake sends that the same producer has queued for the connection.
    pub overtakes_sends: bool,
    /// A producer that is evicted before it has sent anything may take itself for attached while it reconnects. It then
    /// writes new sends at once, and again when its attach is answered.
    pub sends_before_answer: bool,
    /// A consumer that attaches again just after a delivery may drop one message, and keep those that follow it.
    pub needs_quiet_before_eviction: bool,
    /// When its attach is answered, a consumer drops what it holds and grants its permits anew.
    pub starts_afresh_when_attached: bool,
    /// A consumer without a queue may grant a permit just before it hears that answer, and drops the message that is too many.
    pub doubles_first_permit: bool,
    /// A consumer acks each message of a batch by its index, and repeats the batch's size if its delivery named that.
    pub acks_by_index: bool,
    /// An ack of a message of a batch also names all that were acked before it, even in transactions that were aborted.
    pub sums_batch_acks: bool,
    /// That ack also names those that its delivery marked as acked, and repeats whatever else that ack set had.
    pub inherits_acks: bool,
    /// A consumer keeps the acks that it has gathered when it attaches again, and drops those messages if they come meanwhile.
    pub keeps_gathered_acks: bool,
    /// Once an ack in a transaction has failed, it refuses to commit that transaction, and also to abort it.
    pub strands_transactions: bool,
    /// A batch names only the transaction of its first message, although later ones may be in another.
    pub hides_transactions: bool,
    /// A consumer grants a permit for each message of a batch, even one that its delivery marks as acked.
    pub counts_acked_messages: bool,
    /// It hands such a message to its application all the same.
    pub shows_acked_messages: bool,
    /// A producer whose send is refused for good never attaches again, and does not fail that send either.
    pub dies_of_a_refused_send: bool,
    /// A reader that reconnects repeats its first subscribe, whatever it has read, and its request ids begin anew.
    pub repeats_first_subscribe: bool,
    /// A consumer that is evicted keeps all that it was sent, and then closes itself before it attaches again.
    pub keeps_its_queue: bool,
    /// A reader that reconnects with entries queued asks to start one entry too late, but not if it has to ask again.
    pub misplaces_readers: bool,
    /// After a seek to a time, a reader still discards what is not beyond its old start, until it asks for the last id.
    /// A consumer has a start once it has sought to an id, and raises that too far when it reconnects with entries queued.
    pub keeps_start_after_seek: bool,
    /// A consumer that reconnects may ask for the last id just before it attaches.
    pub asks_before_attaching: bool,
    /// A consumer does not attach again while its seek is unanswered.
    pub waits_for_its_seek: bool,
    /// A consumer of several topics drops what one of them sends it before all of them have answered its seek.
    pub drops_during_its_seek: bool,
    /// Such a consumer grants permits to each of them that it is attached to, once all have answered.
    pub grants_after_its_seek: bool,
    /// A consumer without a queue may not grant again the permit that it had granted before it reconnected.
    pub forgets_its_only_permit: bool,
    /// A consumer can be given a name with the answer to its attach, and so be made to say when it is reconnecting.
    pub takes_a_name: bool,
    /// A reader that discards the entry at which it starts does not give that entry's permit back.
    pub keeps_permit_of_start: bool,
    /// All the chunks of a message have one publish time, which tells them from a namesake's.
    pub dates_chunks_alike: bool,
    /// A consumer throws away a chunk whose id is not above its last cumulative ack, although the message's id is.
    pub drops_chunks_below_its_ack: bool,
    /// A consumer discards a message of a larger [size](message::Body::size), or drops its connection at it.
    pub size_max: Option<u32>,
    /// A consumer goes by the size that its process was told last, on whatever connection. It must never be told less
    /// than [`Self::SHARED_SIZE_MIN`].
    pub shares_size_max: bool,
    /// A consumer may raise its epoch while its attach is unanswered, never say so, and discard all that it is then sent.
    pub hides_its_epoch: bool,
    /// A consumer that reconnects may attach twice in a row, and then drop some of what the first attach brought.
    pub attaches_twice: bool,
    /// Such a consumer grants its permits for each answer to an attach, even one that a later attach has made obsolete.
    pub grants_for_each_answer: bool,
    /// A consumer that is evicted just before its attach is answered attaches exactly once more, whatever else it has noted.
    pub heeds_early_eviction: bool,
    /// A producer that is closed while it reconnects may attach all the same, and then stays until its connection ends.
    pub attaches_after_closing: bool,
    /// A consumer keeps the first chunks of a message that was cut short, and drops the message when those come again.
    pub trips_over_old_chunks: bool,
    /// It drops its whole connection if a consumer is told that its topic has ended.
    pub trips_over_the_end: bool,
    /// A producer lets a message's chunks time out one by one, and credits their late receipts to the chunks that are left.
    pub miscredits_chunks: bool,
    /// A producer attaches again only if its connection is closed.
    pub ignores_eviction: bool,
    /// If a list of topics is refused for now, it asks again by itself, and at another broker if it knows one.
    pub asks_again_for_a_list: bool,
    /// It does the same if a schema is refused for now.
    pub asks_again_for_a_schema: bool,
    /// A reader says by itself at which index it goes on, so no place is kept for it.
    pub goes_by_index: bool,
    /// It has one producer at a time, each for another caller.
    pub serves_callers_in_turn: bool,
}

impl ClientQuirks {
    /// A compressed message of this size passes whatever its consumer's process has been told.
    pub const SHARED_SIZE_MIN: usize = 64 << 10;
}

/// How a client numbers messages by itself. The state ledger has these, each by its place in this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counting {
    /// On from what it is first told, in the order in which it sends.
    #[default]
    Rising,
    /// It never gives a number twice, but any send may overtake one with a lower number.
    Overtaking,
    /// Until its first receipt, a producer that was told -1 counts on from the answer to each attach, over the numbers
    /// that it is about to resend. A delayed message overtakes the batch that is being filled.
    Recounting,
    /// From zero in every run, whatever it is told. Its application cannot choose numbers.
    FromZero,
}

/// Stands for the address from which a client connects. It is the low half of the fingerprint, under a key of zeros, of
/// that address's bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Host(#[serde(with = "postcard::fixint::le")] pub u32);
