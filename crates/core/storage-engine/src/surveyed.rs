//! A node that awaits a [rebuild](ledger::rebuild) of the metadata store, and says what its disk holds.
//!
//! It owns the [`Node`], which therefore gets no append and has no reconciler.

use std::collections::BTreeMap;

use ledger::protocol::{Class, Hello, Read, ReadId, Reply, Request, Span, VERSION};
use ledger::rebuild::{Finding, Holding, Overview, Survey};
use ledger::{Key, LedgerId, Payload, Time};
use smol_str::SmolStr;

use crate::catalogue_file;
use crate::{
    ConnectionId, Disk, Maintenance, MaintenanceId, MaintenanceResult, Node, OpenError, Output, Result, Setup,
};

const SURVEYOR: ConnectionId = ConnectionId(0);
/// Nothing here waits for a timer.
const NOW: Time = Time(0);

/// Each call blocks on the disk.
#[derive(Debug)]
pub struct Surveyed {
    node: Node,
    overview: Overview,
    rack: Option<SmolStr>,
}

impl Surveyed {
    /// Replays the journal, as any start does. `rack` is the one that the node's settings name.
    pub fn open(disk: &dyn Disk, setup: Setup, rack: Option<SmolStr>) -> Result<Self, OpenError> {
        let cluster = setup.cluster;
        let hello = Hello { version: VERSION, cluster, node: setup.name.clone(), class: Class::Tail };
        let mut node = Node::open(disk, setup, NOW)?;
        node.handle(NOW, SURVEYOR, Request::Hello(hello));
        let overview = Overview {
            node: node.seat().node.clone(),
            incarnation: node.seat().incarnation,
            cluster: Some(cluster),
            disk: node.seat().disk,
            notes: node.replica().notes().clone(),
            watermarks: node.replica().watermarks(),
            generations: Vec::new(),
            catalogue: catalogue_file::summary(disk)?,
            mark: crate::mark::read(disk, node.seat().disk),
            place: None,
        };
        let mut surveyed = Self { node, overview, rack };
        let MaintenanceResult::Listed(generations) = surveyed.run(disk, Maintenance::List)? else {
            unreachable!("a listing is answered with a list");
        };
        surveyed.overview.generations = generations;
        Ok(surveyed)
    }

    /// Has its overview say where its directory lies.
    #[must_use]
    pub fn at(mut self, place: Option<u64>) -> Self {
        self.overview.place = place;
        self
    }

    /// Fails only if the disk does.
    pub fn answer(&mut self, disk: &dyn Disk, survey: Survey) -> Result<Finding> {
        Ok(match survey {
            Survey::Overview => Finding::Overview(self.overview.clone().into()),
            Survey::Rack => Finding::Rack(self.rack.clone()),
            Survey::Entries(gather) => Finding::Entries(self.read(disk, Request::Gather(vec![gather]))?),
            Survey::Catalogue => Finding::Catalogue(catalogue_file::read(disk)?.1),
            Survey::Generations(keys) => {
                Finding::Holdings(keys.into_iter().map(|key| self.holding(disk, key)).collect::<Result<_>>()?)
            }
        })
    }

    fn holding(&mut self, disk: &dyn Disk, key: Key) -> Result<Holding> {
        let MaintenanceResult::Inventory(inventory) = self.run(disk, Maintenance::Survey(key))? else {
            unreachable!("a survey is answered with an inventory");
        };
        let (mut contents, mut admits_loss) = (BTreeMap::new(), inventory.admits_loss);
        for mut entries in inventory.ledgers.get(&LedgerId::CONTENTS).cloned().unwrap_or_default() {
            while !entries.is_empty() {
                let span = Span {
                    generation: key.generation,
                    ledger: LedgerId::CONTENTS,
                    entries: entries.clone(),
                    bytes_max: 1 << 20,
                };
                let read = Read { id: ReadId(0), shard: key.shard, tenure: key.tenure, span };
                let payloads = self.read(disk, Request::Read(vec![read]))?;
                admits_loss |= payloads.is_empty();
                let passed = payloads.len().max(1) as u64;
                contents.extend(entries.clone().zip(payloads.into_iter().map(|payload| payload.bytes)));
                entries.start += passed;
            }
        }
        Ok(Holding { entries: inventory.ledgers, contents, admits_loss })
    }

    fn read(&mut self, disk: &dyn Disk, request: Request) -> Result<Vec<Payload>> {
        self.node.handle(NOW, SURVEYOR, request);
        loop {
            if let Output::Reply(_, Reply::Read(mut results)) = self.next_output(disk)? {
                return Ok(results.remove(0).payloads);
            }
        }
    }

    fn run(&mut self, disk: &dyn Disk, task: Maintenance) -> Result<MaintenanceResult> {
        self.node.maintain(MaintenanceId(0), task);
        loop {
            if let Output::Maintenance(_, result) = self.next_output(disk)? {
                return Ok(result);
            }
        }
    }

    /// Runs the node's jobs until it has something else to say.
    fn next_output(&mut self, disk: &dyn Disk) -> Result<Output> {
        loop {
            match self.node.poll().expect("all that was replayed is synced, so no answer waits") {
                Output::Job(job) => self.node.complete(NOW, job.run(disk)?),
                output => return Ok(output),
            }
        }
    }
}
