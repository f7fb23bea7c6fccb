//! A [`Log`] in memory.

use std::collections::{BTreeMap, VecDeque};

use ledger::contents::Trims;
use ledger::log::{Log, LogEvent, Ticket};
use ledger::meta::Cause;
use ledger::protocol::{Class, MoreEntries, ReadId, Span};
use ledger::volume::{self, Part, page};
use ledger::{AppendTime, ClosedGeneration, Extent, GenerationId, LedgerId, Payload, Position, WallTime};

#[derive(Default)]
pub struct MemoryLog {
    pub impasse: Option<Cause>,
    pub ledgers: BTreeMap<(GenerationId, LedgerId), Vec<Payload>>,
    pub closed: Vec<ClosedGeneration>,
    /// An append, or a barrier.
    pub unconfirmed: VecDeque<(Ticket, Option<(LedgerId, Payload)>)>,
    pub reads: BTreeMap<ReadId, (Span, Class)>,
    pub reads_started: u64,
    pub oldest_read: Option<GenerationId>,
    pub barriers: u64,
    pub wants_roll: bool,
    pub is_merge_held_up: bool,
    /// Reads stop short after this many entries.
    pub read_entries_max: Option<usize>,
    /// This ledger's trims do not reach the metadata store.
    pub untrimmed: Option<LedgerId>,
    /// What the next entries are dated.
    pub time: AppendTime,
    /// How often it has been recovered.
    pub epoch: ledger::Epoch,
    /// What each of the reads that is a gather wants besides its span.
    gathers: BTreeMap<ReadId, MoreEntries>,
    draft: Option<ClosedGeneration>,
    trims: Trims,
    rolls: u64,
    tickets: u64,
}

impl MemoryLog {
    fn open(&self) -> GenerationId {
        GenerationId(self.rolls + 1)
    }

    fn ticket(&mut self, entry: Option<(LedgerId, Payload)>) -> Ticket {
        self.unconfirmed.push_back((Ticket(self.tickets), entry));
        self.tickets += 1;
        Ticket(self.tickets - 1)
    }

    pub fn confirm_one(&mut self) -> Option<LogEvent> {
        let (ticket, entry) = self.unconfirmed.pop_front()?;
        let Some((ledger, payload)) = entry else { return Some(LogEvent::Passed(ticket)) };
        let generation = self.open();
        let entries = self.ledgers.entry((generation, ledger)).or_default();
        entries.push(payload.clone());
        let position = Position { generation, entry: entries.len() as u64 - 1 };
        Some(LogEvent::Confirmed { ticket, ledger, position, payload })
    }

    pub fn answer_one(&mut self) -> Option<LogEvent> {
        let (id, (span, _)) = self.reads.pop_first()?;
        if let Some(more) = self.gathers.remove(&id) {
            let entry = |(ledger, id)| {
                let entries = self.ledgers.get(&(span.generation, ledger)).expect("nothing trimmed is read");
                ledger::Entry { ledger, id, payload: entries[id as usize].clone() }
            };
            let entries =
                span.with(&more).take(self.read_entries_max.unwrap_or(usize::MAX)).map(entry).collect();
            return Some(LogEvent::Gathered { id, entries });
        }
        let entries = self.ledgers.get(&(span.generation, span.ledger)).expect("nothing trimmed is read");
        let wanted = &entries[span.entries.start as usize..span.entries.end as usize];
        let mut bytes = 0;
        let has_room = |payload: &&Payload| {
            let before = bytes;
            bytes += payload.bytes.len();
            before == 0 || before < span.bytes_max as usize
        };
        let payloads = wanted.iter().take_while(has_room).take(self.read_entries_max.unwrap_or(usize::MAX));
        Some(LogEvent::Read { id, payloads: payloads.cloned().collect() })
    }

    pub fn roll(&mut self, closed_at: WallTime) {
        let id = self.open();
        let extent = |entries: &Vec<Payload>| {
            let mut extent = Extent::default();
            entries.iter().for_each(|payload| extent.push(payload));
            extent
        };
        let open = self.ledgers.range((id, LedgerId(0))..);
        let ledgers: BTreeMap<_, _> = open.map(|(&(_, ledger), entries)| (ledger, extent(entries))).collect();
        if !ledgers.is_empty() {
            self.closed.push(ClosedGeneration {
                format: Default::default(),
                released: Default::default(),
                volume: None,
                archived: None,
                tenure: ledger::Tenure(1),
                id,
                closed_at,
                seats: vec![],
                extra_holders: vec![],
                repairs: Vec::new(),
                vouched: Default::default(),
                lost: Default::default(),
                ledgers: ledgers.into(),
            });
        }
        (self.rolls, self.wants_roll) = (self.rolls + 1, false);
    }

    /// Rolls, and drafts a volume of these closed generations.
    pub fn begin_merge(&mut self, sources: std::ops::Range<usize>, now: WallTime) {
        self.roll(now);
        self.draft =
            Some(ClosedGeneration { id: self.open(), ..volume::draft(&self.closed, sources, Vec::new()) });
        self.rolls += 1;
    }

    /// Puts the draft in force, unless it has been called off.
    pub fn finish_merge(&mut self) -> Option<LogEvent> {
        let draft = self.draft.take()?;
        let mut pages = vec![Vec::new(); draft.ledgers.get(LedgerId::INDEX).unwrap().entries as usize];
        for source in draft.sources() {
            let index = self.ledgers.remove(&(source.id, LedgerId::INDEX));
            for ledger in source.ledgers.ids().filter(|ledger| ledger.is_topic()) {
                let entries = self.ledgers.remove(&(source.id, ledger)).unwrap();
                pages[ledger.0 as usize].extend(match &index {
                    Some(index) => page::decode(&index[ledger.0 as usize].bytes).unwrap(),
                    None => vec![Part { generation: source.id, entries: entries.len() as u64 }],
                });
                let merged = self.ledgers.entry((draft.id, ledger)).or_default();
                for (span, _) in self
                    .reads
                    .values_mut()
                    .filter(|(it, _)| (it.generation, it.ledger) == (source.id, ledger))
                {
                    span.generation = draft.id;
                    span.entries =
                        span.entries.start + merged.len() as u64..span.entries.end + merged.len() as u64;
                }
                merged.extend(entries);
            }
        }
        self.ledgers
            .insert((draft.id, LedgerId::INDEX), pages.iter().map(|parts| page::encode(parts)).collect());
        self.closed.push(draft.completed().unwrap());
        self.closed = volume::sort_out(std::mem::take(&mut self.closed)).0;
        self.make_trims();
        Some(LogEvent::Merged(draft.id))
    }

    fn make_trims(&mut self) {
        for generation in
            self.closed.iter_mut().filter(|it| !volume::must_keep(it, self.draft.as_ref(), false))
        {
            for ledger in self.trims.ledgers_in(generation) {
                generation.ledgers.remove(&[ledger]);
                self.ledgers.remove(&(generation.id, ledger));
            }
        }
        self.closed.retain(|generation| !generation.ledgers.is_empty());
        if self.draft.is_none() {
            self.trims = Trims::default();
        }
    }

    /// Numbers the open generation, which must be empty, as an accepted loss does.
    pub fn skip_ahead(&mut self) {
        self.rolls = self.open().after_loss().0 - 1;
    }

    /// Ends each ledger before the first unconfirmed entry that does not `survive`.
    pub fn recover(&mut self, now: WallTime, mut survives: impl FnMut(LedgerId) -> bool) {
        self.epoch = self.epoch.next();
        let mut ended = Vec::new();
        for (ledger, payload) in
            std::mem::take(&mut self.unconfirmed).into_iter().filter_map(|(_, entry)| entry)
        {
            if !ended.contains(&ledger) && survives(ledger) {
                self.ledgers.entry((self.open(), ledger)).or_default().push(payload);
            } else {
                ended.push(ledger);
            }
        }
        self.reads.clear();
        self.roll(now);
    }

    pub fn entries(&self, ledger: LedgerId) -> impl Iterator<Item = &Payload> {
        self.ledgers.iter().filter(move |((_, each), _)| *each == ledger).flat_map(|(_, entries)| entries)
    }
}

impl Log for MemoryLog {
    fn append(&mut self, ledger: LedgerId, payload: Payload) -> Ticket {
        self.ticket(Some((ledger, Payload { time: self.time, ..payload })))
    }

    fn barrier(&mut self) -> Ticket {
        self.barriers += 1;
        self.ticket(None)
    }

    fn read(&mut self, span: Span, class: Class) -> ReadId {
        assert!(!span.entries.is_empty());
        self.reads_started += 1;
        self.oldest_read = Some(self.oldest_read.map_or(span.generation, |it| it.min(span.generation)));
        self.reads.insert(ReadId(self.reads_started), (span, class));
        ReadId(self.reads_started)
    }

    fn gather(&mut self, span: Span, more: MoreEntries, class: Class) -> ReadId {
        let id = self.read(span, class);
        self.gathers.insert(id, more);
        id
    }

    fn cancel_read(&mut self, read: ReadId) {
        self.reads.remove(&read);
    }

    fn epoch(&self) -> ledger::Epoch {
        self.epoch
    }

    fn open_generation(&self) -> GenerationId {
        self.open()
    }

    fn closed(&self) -> &[ClosedGeneration] {
        &self.closed
    }

    fn merging(&self) -> Option<&ClosedGeneration> {
        self.draft.as_ref()
    }

    fn call_off_merge(&mut self) {
        self.draft = None;
    }

    fn is_merge_held_up(&self) -> bool {
        self.is_merge_held_up
    }

    fn report_impasse(&mut self, cause: Cause) {
        self.impasse = Some(cause);
    }

    fn trim(&mut self, ledger: LedgerId, keep_from: GenerationId) {
        if self.untrimmed == Some(ledger) {
            return;
        }
        self.trims.add(ledger, keep_from);
        self.make_trims();
    }

    fn request_roll(&mut self) {
        self.wants_roll = true;
    }
}
