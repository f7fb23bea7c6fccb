//! The questions that a lane has yet to have answered by the catalogue.
//!
//! The lane only pays for their memory; it is the catalogue that makes namespaces take turns. But an answer can be
//! far larger than its question, as a schema or a list of topics is. A client gets only a few of those at a time,
//! and none while it is not reading.

use std::collections::{BTreeMap, VecDeque};

use budget::{Budget, Charge};
use ledger::meta::MetaId;
use records::catalogue::Question;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;

use topics::ClientId;

/// How many schemas or lists of topics one connection may be waiting for. Its other requests for them queue.
const READS_MAX: usize = 4;
/// What the catalogue keeps of a question while it waits for its turn.
const TURN_BYTES: usize = 512;
/// What a property of a schema takes in memory beyond its text.
const PROPERTY_OVERHEAD: usize = size_of::<(String, String)>();

/// A question, and `A`, which says who waits for its answer.
#[derive(Debug)]
pub struct Inquiry<A> {
    pub asker: A,
    pub question: Question,
    /// Whether this attempt at a schema goes to the broker's mirror, and not to the store.
    pub is_for_mirror: bool,
    /// The client to which the answer goes, if that may be large.
    reader: Option<ClientId>,
    charge: Charge,
}

impl<A> Inquiry<A> {
    pub fn for_mirror(self) -> Self {
        Self { is_for_mirror: true, ..self }
    }
}

/// One client's questions with large answers.
#[derive(Debug)]
struct Reads<A> {
    waiting: VecDeque<Inquiry<A>>,
    /// Those that have left the queue and have no answer yet.
    ahead: usize,
}

#[derive(Debug)]
pub struct Inquiries<A> {
    budget: Budget,
    readers: FxHashMap<ClientId, Reads<A>>,
    unsent: VecDeque<Inquiry<A>>,
    in_flight: BTreeMap<MetaId, Inquiry<A>>,
    /// Reads that the store has not answered, and that are to be asked again. They still count as ahead.
    put_off: Vec<Inquiry<A>>,
}

impl<A> Inquiries<A> {
    pub fn new(bytes: usize) -> Self {
        Self {
            budget: Budget::new(bytes),
            readers: FxHashMap::default(),
            unsent: VecDeque::new(),
            in_flight: BTreeMap::new(),
            put_off: Vec::new(),
        }
    }

    /// Queues a question, or gives it back if its namespace has no room. One that has a `reader` then waits
    /// for [`Self::release_reads`].
    pub fn push(
        &mut self,
        asker: A,
        question: Question,
        reader: Option<ClientId>,
    ) -> Result<(), Box<Question>> {
        let turn_bytes = if reader.is_none() { TURN_BYTES } else { 0 };
        let bytes = size_of::<Inquiry<A>>() + turn_bytes + bytes_of(&question);
        let Some(charge) = self.budget.account(question.namespace()).try_charge(bytes) else {
            return Err(question.into());
        };
        let no_reads = || Reads { waiting: VecDeque::new(), ahead: 0 };
        let queue = match reader {
            Some(client) => &mut self.readers.entry(client).or_insert_with(no_reads).waiting,
            None => &mut self.unsent,
        };
        queue.push_back(Inquiry { asker, question, is_for_mirror: false, reader, charge });
        Ok(())
    }

    /// Lets a client's next few reads go on. Call it only while the client is taking what it is sent.
    pub fn release_reads(&mut self, client: ClientId) {
        let Some(reads) = self.readers.get_mut(&client) else { return };
        let count = reads.waiting.len().min(READS_MAX - reads.ahead);
        reads.ahead += count;
        for mut inquiry in reads.waiting.drain(..count) {
            // It stays with the catalogue even if its client leaves, so the limit on a client's reads does not bound these.
            inquiry.charge.set(inquiry.charge.amount() + TURN_BYTES);
            self.unsent.push_back(inquiry);
        }
    }

    /// Whether a client has reads that wait for [`Self::release_reads`].
    pub fn holds_reads_of(&self, client: ClientId) -> bool {
        self.readers.get(&client).is_some_and(|reads| !reads.waiting.is_empty())
    }

    /// Whether a client has any read without an answer.
    pub fn has_reader(&self, client: ClientId) -> bool {
        self.readers.contains_key(&client)
    }

    /// Drops the reads that have not left a client's queue, or have been put off.
    pub fn forget(&mut self, client: ClientId) {
        if self.readers.remove(&client).is_some() {
            self.put_off.retain(|inquiry| inquiry.reader != Some(client));
        }
    }

    /// Keeps a read until [`Self::ask_again`], or drops it if its client has gone.
    pub fn put_off(&mut self, inquiry: Inquiry<A>) {
        if inquiry.reader.is_some_and(|client| self.readers.contains_key(&client)) {
            self.put_off.push(Inquiry { is_for_mirror: false, ..inquiry });
        }
    }

    pub fn ask_again(&mut self) {
        self.unsent.extend(self.put_off.drain(..));
    }

    /// The next question to ask. Hand it to [`Self::asked`], [`Self::put_off`] or [`Self::finish`]. The reads of
    /// clients that have gone are dropped.
    pub fn next(&mut self) -> Option<Inquiry<A>> {
        let is_awaited = |it: &Inquiry<A>| it.reader.is_none_or(|client| self.readers.contains_key(&client));
        std::iter::from_fn(|| self.unsent.pop_front()).find(is_awaited)
    }

    pub fn asked(&mut self, id: MetaId, inquiry: Inquiry<A>) {
        self.in_flight.insert(id, inquiry);
    }

    /// Stops waiting for the answers about partitions and schemas, and queues those questions again.
    pub fn recall_what_memory_may_answer(&mut self) {
        let recalled = self.in_flight.extract_if(.., |_, it| {
            matches!(it.question, Question::Partitions { .. } | Question::Schema { .. })
        });
        self.unsent.extend(recalled.map(|(_, inquiry)| inquiry));
    }

    /// Queues the request for a schema again that the store has left unanswered, this time for the mirror. Returns false
    /// if this reply is to any other question.
    pub fn turn_to_mirror(&mut self, id: MetaId) -> bool {
        let is_due = |it: &Inquiry<A>| matches!(it.question, Question::Schema { .. }) && !it.is_for_mirror;
        let Some((_, inquiry)) = self.in_flight.extract_if(id..=id, |_, it| is_due(it)).next() else {
            return false;
        };
        self.unsent.push_back(inquiry.for_mirror());
        true
    }

    /// Puts off the read that has had this reply, if it `may_wait`. Returns whether it did.
    pub fn put_off_if(&mut self, id: MetaId, may_wait: impl Fn(&A) -> bool) -> bool {
        let inquiry = self.in_flight.extract_if(id..=id, |_, it| may_wait(&it.asker)).next();
        inquiry.map(|(_, inquiry)| self.put_off(inquiry)).is_some()
    }

    /// The question that this reply answers, which is then finished.
    pub fn answered(&mut self, id: MetaId) -> Option<Inquiry<A>> {
        let inquiry = self.in_flight.remove(&id)?;
        self.finish(&inquiry);
        Some(inquiry)
    }

    /// Makes way for the reads behind this one.
    pub fn finish(&mut self, inquiry: &Inquiry<A>) {
        let Some(client) = inquiry.reader else { return };
        let Some(reads) = self.readers.get_mut(&client) else { return };
        reads.ahead -= 1;
        if reads.ahead == 0 && reads.waiting.is_empty() {
            self.readers.remove(&client);
        }
    }

    /// Panics if a client's count of reads differs from what it stands for.
    pub fn check_invariants(&self) {
        for (&client, reads) in &self.readers {
            let all = self.unsent.iter().chain(self.in_flight.values()).chain(&self.put_off);
            let ahead = all.filter(|it| it.reader == Some(client));
            assert_eq!(reads.ahead, ahead.count(), "a client's queue counts the reads that have left it");
        }
    }
}

fn bytes_of(question: &Question) -> usize {
    match question {
        Question::Partitions { topic, .. }
        | Question::Schema { topic, .. }
        | Question::MirroredSchema { topic, .. } => topic.len(),
        Question::Admit(admission) => {
            let schema = admission.schema.as_ref().map(|(schema, _)| schema);
            // The lane, its list of admissions and the catalogue each have a copy of the properties.
            let bytes =
                schema.map_or(0, |schema| schema.bytes() + 3 * schema.properties.len() * PROPERTY_OVERHEAD);
            admission.topic.len() + bytes
        }
        Question::Recognise(asked) => {
            asked.schema.bytes() + asked.topics.iter().map(|topic| topic.len()).sum::<usize>()
        }
        Question::Topics(selection) | Question::Changes { selection, .. } => {
            selection.namespace.len() + selection.pattern.as_ref().map_or(0, SmolStr::len)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 1 << 20;

    fn question(namespace: &str) -> Question {
        Question::Schema { topic: format!("{namespace}/topic").into(), version: None }
    }

    /// Asks all that may be asked, and returns the askers.
    fn ask_all(inquiries: &mut Inquiries<u64>) -> Vec<u64> {
        let mut askers = Vec::new();
        while let Some(inquiry) = inquiries.next() {
            askers.push(inquiry.asker);
            inquiries.asked(MetaId(inquiry.asker), inquiry);
        }
        inquiries.check_invariants();
        askers
    }

    #[test]
    fn a_flood_is_bounded_and_another_namespace_is_asked_for_at_once() {
        let mut inquiries = Inquiries::new(BYTES);
        let taken =
            (0..1_000_000).take_while(|&n| inquiries.push(n, question("evil/ns"), None).is_ok()).count();
        assert!(taken * (size_of::<Inquiry<u64>>() + TURN_BYTES) < BYTES, "{taken} are kept");
        assert_eq!(ask_all(&mut inquiries).len(), taken);
        inquiries.push(u64::MAX, question("freight/eu"), None).unwrap();
        assert_eq!(ask_all(&mut inquiries), [u64::MAX]);
    }

    #[test]
    fn three_services_can_ask_one_lane_for_the_schemas_of_fifty_thousand_topics_at_once() {
        let mut inquiries = Inquiries::new(crate::config::Tuning::default().inquiry_bytes);
        for n in 0..150_000 {
            inquiries.push(n, question("harbormesh/shipments-in-transit"), Some(ClientId(1))).unwrap();
        }
    }

    #[test]
    fn only_questions_about_partitions_and_schemas_are_recalled_and_their_late_answers_are_dropped() {
        let mut inquiries = Inquiries::new(BYTES);
        inquiries
            .push(0, Question::Admit(records::catalogue::Admission::plain("a/a/t".into())), None)
            .unwrap();
        inquiries.push(1, Question::Partitions { topic: "a/a/t".into(), may_create: true }, None).unwrap();
        inquiries.push(2, question("a/a"), None).unwrap();
        ask_all(&mut inquiries);
        inquiries.recall_what_memory_may_answer();
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(inquiries.next()?.asker))), [1, 2]);
        assert!(inquiries.answered(MetaId(1)).is_none() && inquiries.answered(MetaId(0)).is_some());
    }

    #[test]
    fn the_reads_of_a_client_that_has_gone_are_not_asked_again() {
        let mut inquiries = Inquiries::new(BYTES);
        for n in 0..3 {
            inquiries.push(n, question("a/a"), Some(ClientId(n))).unwrap();
            inquiries.release_reads(ClientId(n));
        }
        assert_eq!(ask_all(&mut inquiries), [0, 1, 2]);
        [0, 2].into_iter().for_each(|n| inquiries.forget(ClientId(n)));
        assert!(inquiries.turn_to_mirror(MetaId(2)));
        inquiries.recall_what_memory_may_answer();
        assert_eq!(ask_all(&mut inquiries), [1]);
    }

    #[test]
    fn a_client_gets_a_few_large_answers_at_a_time_and_only_when_it_reads() {
        let mut inquiries = Inquiries::new(BYTES);
        let client = ClientId(1);
        (0..100).for_each(|n| inquiries.push(n, question("a/a"), Some(client)).unwrap());
        inquiries.release_reads(client);
        assert_eq!(ask_all(&mut inquiries), [0, 1, 2, 3]);
        inquiries.answered(MetaId(0)).unwrap();
        assert_eq!(ask_all(&mut inquiries), [0; 0]);
        inquiries.release_reads(client);
        assert_eq!(ask_all(&mut inquiries), [4]);
        inquiries.forget(client);
        (1..=4).for_each(|n| drop(inquiries.answered(MetaId(n))));
        assert!(inquiries.readers.is_empty() && inquiries.budget.used() == 0);
    }
}
