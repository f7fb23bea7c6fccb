//! Appending to the target what the source has beyond the target's last message.
//!
//! The two topics are one sequence of messages, of which the target has a prefix. That holds on the way back too, where the
//! target's last message is the original and the source has its copy. If it does not hold, both have been published to, and no
//! order of their messages would be right.

use message::Body;
use probe::{Bug, planted};

use crate::chunks::{Assembled, Assembly};
use crate::entry::{Entry, Id};
use crate::error::{Result, refuse, retry};
use crate::handover::{Note, noted};
use crate::reading::{Reading, last_of};
use crate::schemas::Schemas;
use crate::search::Search;
use crate::server::{Cursor, Producer, Server, Stats};
use crate::stamp::{Identity, Source, Stamp, copy_of};
use crate::tip::{BOOKMARK, Chain, Tip};

/// How much is done at a time.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// So many bytes are sent before their receipts are awaited.
    pub window_bytes: usize,
    /// Or so many entries.
    pub window_entries: usize,
    /// A window gets a new anchor if the last one is so many messages back.
    pub anchor_spacing: u64,
    /// The bookmark is moved after so many windows.
    pub windows_per_mark: u64,
    /// A message whose next chunk has not come in so many entries is given up, so that copying need not resume from it for
    /// ever. If it is completed after all, the topic is read again from its start.
    pub chunk_gap: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            window_bytes: 4 << 20,
            window_entries: 4000,
            anchor_spacing: 32,
            windows_per_mark: 64,
            chunk_gap: 100_000,
        }
    }
}

/// What one window has added to the target.
#[derive(Clone, Copy, Debug, Default)]
pub struct Copied {
    /// Those inside batches count one by one.
    pub messages: u64,
    /// As they are stored.
    pub bytes: u64,
    /// Last chunks without their earlier ones, which no consumer could read, and which are left behind.
    pub headless: u64,
}

/// Copies what the source has now, with its schemas, and creates its subscriptions. `report` hears of each window.
pub fn copy(
    source: &impl Server,
    target: &impl Server,
    leg: u32,
    tuning: Tuning,
    report: &mut dyn FnMut(Copied),
) -> Result<()> {
    let present = target.stats()?.subscriptions;
    let Stats { subscriptions, life, .. } = source.stats()?;
    for (name, subscription) in &subscriptions {
        // That is slow on Pulsar, so it is better done now than in the pause. It also keeps the copies stored there.
        if name != BOOKMARK && !present.contains_key(name) {
            target.attach(Cursor::Durable {
                name,
                starts_at_end: false,
                properties: &subscription.properties,
            })?;
        }
    }
    catch_up(source, target, Source { leg, life }, last_of(source)?, tuning, report).map(drop)
}

/// Copies up to the source's entry `last`.
pub(crate) fn catch_up(
    source: &impl Server,
    target: &impl Server,
    present: Source,
    last: Option<Id>,
    tuning: Tuning,
    report: &mut dyn FnMut(Copied),
) -> Result<Chain> {
    let chain = Chain::read(target)?;
    let schemas = Schemas::carry(source, target)?;
    let is_copied =
        |original: &Identity| Ok(noted(source)?.is_some_and(|note| note.copy.is_twin_of(original)));
    let Some(last) = last else {
        let chain = Chain::read_thoroughly(target, is_copied)?;
        return Search::new(sought(source, present, &chain)?).end(None).map(|()| chain);
    };
    if let Some(tip) = chain.tip
        && is_caught_up(source, tip, last)?
    {
        chain.mark(target)?;
        return Ok(chain);
    }
    let producer = target.claim(schemas.latest.as_ref())?;
    // Sends of a process that was killed may have been stored until just now.
    let chain = if planted(Bug::MigrationResumesBeforeClaiming) {
        chain
    } else {
        Chain::read_thoroughly(target, is_copied)?
    };
    let echo = Reading::from(target, chain.last)?;
    let mut writer = Writer {
        source,
        target,
        present,
        tuning,
        report,
        producer,
        schemas,
        chain,
        echo,
        window: Window::default(),
        windows: 0,
    };
    if !writer.copy_until(last, true)? {
        probe::reached("migration: a chunked message began before the reading");
        writer.copy_until(last, false)?;
    }
    writer.chain.mark(target)?;
    Ok(writer.chain)
}

/// The target's last message, with its ID on the source as its origin if that is known.
fn sought(source: &impl Server, present: Source, chain: &Chain) -> Result<Option<Identity>> {
    let Some(Tip { identity: tip, stamp, .. }) = chain.tip else { return Ok(None) };
    if stamp.is_some_and(|stamp| stamp.source == present || planted(Bug::MigrationTrustsEarlierLegs)) {
        return Ok(Some(tip));
    }
    // The source may have been given this very message since, under another ID than its stamp names.
    let is_of_tip = |note: &Note| note.copy.is_twin_of(&tip) || planted(Bug::MigrationTrustsNote);
    let given = noted(source)?.filter(is_of_tip).map(|note| note.copy.id);
    let stamped = stamp.filter(|stamp| stamp.source.life == present.life).map(|stamp| stamp.origin);
    Ok(Some(Identity { origin: given.or(stamped), ..tip }))
}

/// Whether the source's last entry is the target's last message.
fn is_caught_up(source: &impl Server, tip: Tip, last: Id) -> Result<bool> {
    if tip.stamp.is_some_and(|stamp| stamp.origin < last) {
        return Ok(false);
    }
    let found = Reading::from(source, Some(last))?.next_final_until(last)?;
    Ok(found.as_ref().map(Identity::of).transpose()?.is_some_and(|found| found.is_twin_of(&tip.identity)))
}

#[derive(Default)]
struct Window {
    bodies: Vec<Body>,
    copied: Copied,
    /// That of its last message.
    stamp: Option<Stamp>,
}

struct Writer<'a, S, T: Server> {
    source: &'a S,
    target: &'a T,
    present: Source,
    tuning: Tuning,
    report: &'a mut dyn FnMut(Copied),
    producer: T::Producer,
    schemas: Schemas,
    chain: Chain,
    /// Reads back what is sent.
    echo: Reading<T::Consumer>,
    window: Window,
    windows: u64,
}

impl<S: Server, T: Server> Writer<'_, S, T> {
    /// In haste it starts near the target's last message, and returns false if a chunked message has begun before that.
    fn copy_until(&mut self, last: Id, is_hasty: bool) -> Result<bool> {
        let sought = sought(self.source, self.present, &self.chain)?;
        let resume = self.chain.tip.and_then(|tip| tip.stamp?.resume);
        let start = resume.into_iter().chain(sought.and_then(|sought| sought.origin)).min();
        let mut reading = Reading::from(self.source, start.filter(|_| is_hasty).min(Some(last)))?;
        let mut assembly = Assembly::new(if is_hasty { self.tuning.chunk_gap } else { u64::MAX });
        let mut search = Search::new(sought);
        while let Some(entry) = reading.next_until(last)? {
            let is_new = search.is_new(&entry)?;
            match assembly.take(entry)? {
                Assembled::Whole(entries) if is_new => self.add(&entries, assembly.oldest())?,
                Assembled::Headless(_)
                    if is_new && is_hasty && !planted(Bug::MigrationSkipsHeadlessChunks) =>
                {
                    return self.flush().map(|()| false);
                }
                Assembled::Headless(_) if is_new => self.window.copied.headless += 1,
                Assembled::Whole(_) | Assembled::Headless(_) | Assembled::Pending => {}
            }
        }
        search.end(Some(last))?;
        self.flush().map(|()| true)
    }

    fn add(&mut self, entries: &[Entry], resume: Option<Id>) -> Result<()> {
        let last = entries.last().expect("a message has an entry");
        let tip = self.chain.tip;
        let before = self.window.stamp.or(tip.and_then(|tip| tip.stamp));
        let (anchor, anchor_ordinal) = self
            .window
            .stamp
            .map_or_else(|| self.next_anchor(), |stamp| (stamp.anchor, stamp.anchor_ordinal));
        let ordinal = before.map_or(1, |before| before.ordinal + 1);
        let stamp = Stamp { origin: last.id, ordinal, anchor, anchor_ordinal, resume, source: self.present };
        // Clients lose a message whose uuid is that of chunks which a killed process has left behind.
        let uuid =
            (entries.len() > 1).then(|| format!("migrated-{:x}-{}", self.producer.nonce(), stamp.ordinal));
        let mut bodies = Vec::with_capacity(entries.len());
        for entry in entries {
            let version = self.schemas.version_for(entry, self.source, self.target)?;
            let stamp = Some(stamp).filter(|_| entry.id == last.id);
            let body = copy_of(&entry.body, stamp, version, uuid.as_ref().map(String::as_bytes));
            if body.exceeds(self.producer.bytes_max()) {
                let (size, limit) = (body.size(), self.producer.bytes_max());
                self.flush()?;
                return refuse(format!(
                    "entry {} has {size} bytes, and the target takes {limit} at most",
                    entry.id
                ));
            }
            bodies.push(body);
        }
        self.window.copied.bytes += bodies.iter().map(|body| body.bytes.len() as u64).sum::<u64>();
        self.window.copied.messages += u64::from(last.metadata()?.message_count());
        self.window.bodies.append(&mut bodies);
        self.window.stamp = Some(stamp);
        let Tuning { window_bytes, window_entries, .. } = self.tuning;
        // A hole shows only between two copies, and the bookmark may hold none yet. So the first is sent alone.
        let is_first = self.windows == 0 && !planted(Bug::MigrationSendsFirstCopyWithOthers);
        if is_first
            || self.window.copied.bytes >= window_bytes as u64
            || self.window.bodies.len() >= window_entries
        {
            self.flush()?;
        }
        Ok(())
    }

    /// The anchor for a new window: the tip, unless the tip's own anchor is still near.
    fn next_anchor(&self) -> (Option<Id>, u64) {
        let Some(tip) = self.chain.tip else { return (None, 0) };
        match tip.stamp {
            Some(stamp) if stamp.ordinal < stamp.anchor_ordinal + self.tuning.anchor_spacing => {
                (stamp.anchor, stamp.anchor_ordinal)
            }
            stamp => (Some(tip.identity.id), stamp.map_or(0, |stamp| stamp.ordinal)),
        }
    }

    fn flush(&mut self) -> Result<()> {
        let window = std::mem::take(&mut self.window);
        if let Some(stamp) = window.stamp {
            let (known, last) = (self.chain.last, self.producer.publish(&window.bodies)?);
            while let Some(entry) = self.echo.next_until(last)? {
                // The reading began at what was the last entry, which may have brought its earlier chunks along.
                if Some(entry.id) > known {
                    self.chain.extend(entry)?;
                }
            }
            if self.chain.tip.and_then(|tip| tip.stamp) != Some(stamp) {
                return retry("the target has not delivered the copies for which it gave receipts");
            }
            self.windows += 1;
            if self.windows.is_multiple_of(self.tuning.windows_per_mark) {
                self.chain.mark(self.target)?;
            }
        }
        (self.report)(window.copied);
        Ok(())
    }
}
