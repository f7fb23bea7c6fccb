//! Work that blocks on the disk. The node orders what must be ordered, so jobs may run on any threads,
//! in any order, after any delay; but each must be run once, and its [`Done`] handed back.

use std::fmt;
use std::sync::Arc;

use ledger::protocol::{Class, Fence, Read, ReadResult, Reply, Scan};

use crate::error::fitted;
use crate::journal::{Commit, Preparation, SegmentId};
use crate::maintenance::Buffered;
use crate::space::Free;
use crate::store::{Archive, Flush, Harvest, Tail, Tidy};
use crate::watermarks::Save;
use crate::{Access, ConnectionId, Disk, Key, Maintenance, MaintenanceId, MaintenanceResult, Result};

/// Something that a [`Node`](crate::Node) needs its driver to do.
#[derive(Debug)]
pub enum Output {
    /// Send this, unless the connection has closed meanwhile.
    Reply(ConnectionId, Reply),
    /// Run this, and give what it returns to [`Node::complete`](crate::Node::complete).
    Job(Job),
    /// Give this to whoever asked for the task.
    Maintenance(MaintenanceId, MaintenanceResult),
}

/// The kinds of job. A driver gives each its own threads, so that none waits behind another kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Queue {
    /// Writing and syncing a batch of the journal. The node has only one out at a time.
    Journal,
    /// Writing a buffer as a chunk. The node has only one out at a time.
    Flush,
    /// Removing and rewriting chunks, and writing indexes. The node has only one out at a time.
    Tidy,
    /// Preparing segments, measuring free space, and probing a slow disk.
    Upkeep,
    /// Watermarks, fences that need the disk, and tail reads.
    Prompt,
    /// Reads for consumers that are far behind, and for other nodes' repairs.
    Backlog,
    /// Surveys, scrubs, rewrites and deletions.
    Maintenance,
}

/// Some work that blocks on the disk. It carries all that it needs, so it runs without the node.
pub struct Job {
    pub(crate) archive: Arc<Archive>,
    pub(crate) work: Work,
}

#[derive(Debug)]
pub(crate) enum Work {
    Commit(Commit),
    Prepare(Preparation),
    Flush(Box<Flush>),
    Tidy(Tidy),
    Measure,
    Probe,
    SaveWatermarks(Save),
    Fence { to: ConnectionId, fence: Fence, watermark: Key, tail: Tail },
    Read { to: ConnectionId, class: Class, reads: Vec<Read> },
    Gather { to: ConnectionId, class: Class, harvest: Harvest },
    Scan { to: ConnectionId, scan: Scan },
    Maintenance { id: MaintenanceId, task: Maintenance, buffered: Buffered },
}

/// A job that has run.
#[derive(Debug)]
pub struct Done {
    pub(crate) outcome: Outcome,
    /// False if the job was a write that failed because the disk is full.
    pub(crate) fitted: bool,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Committed(Commit),
    Prepared(Preparation),
    /// With the segment that has become its chunk, if one has.
    Flushed(Option<SegmentId>),
    Tidied(Tidy),
    WatermarksSaved(Save),
    Measured(Free),
    Probed,
    Answered(Box<Output>),
}

/// Leaves out the archive, which every job shares.
impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.work.fmt(f)
    }
}

impl Job {
    /// Which of the driver's threads should run it.
    pub fn queue(&self) -> Queue {
        match self.work {
            Work::Commit(_) => Queue::Journal,
            Work::Flush(..) => Queue::Flush,
            Work::Tidy(_) => Queue::Tidy,
            Work::Prepare(_) | Work::Measure | Work::Probe => Queue::Upkeep,
            Work::Read { class: Class::Backlog, .. } | Work::Gather { class: Class::Backlog, .. } => {
                Queue::Backlog
            }
            Work::Read { .. } | Work::Gather { .. } | Work::Fence { .. } | Work::SaveWatermarks(_) => {
                Queue::Prompt
            }
            Work::Scan { .. } => Queue::Backlog,
            Work::Maintenance { .. } => Queue::Maintenance,
        }
    }

    /// Does the work, blocking until it is over. After an error the node must not be used again.
    pub fn run(self, disk: &dyn Disk) -> Result<Done> {
        let archive = &*self.archive;
        let answer = |output| (Ok(()), Outcome::Answered(Box::new(output)));
        let (written, outcome) = match self.work {
            Work::Commit(mut commit) => (commit.run(disk), Outcome::Committed(commit)),
            Work::Prepare(preparation) => (preparation.run(disk), Outcome::Prepared(preparation)),
            Work::Flush(flush) => match flush.run(archive, disk) {
                Ok(kept) => (Ok(()), Outcome::Flushed(kept)),
                Err(error) => (Err(error), Outcome::Flushed(None)),
            },
            Work::Tidy(step) => (archive.tidy(disk, step), Outcome::Tidied(step)),
            Work::SaveWatermarks(save) => (save.run(disk), Outcome::WatermarksSaved(save)),
            Work::Probe => (crate::sync_times::probe(disk), Outcome::Probed),
            Work::Measure => (Ok(()), Outcome::Measured(Free::on(disk)?)),
            Work::Fence { to, fence, watermark, mut tail } => {
                archive.complete_tail(disk, fence.key(), &mut tail)?;
                answer(Output::Reply(to, tail.into_reply(fence, watermark)))
            }
            Work::Read { to, class, reads } => {
                let access = access_for(class);
                let results = reads.into_iter().map(|read| {
                    let payloads = archive.read(disk, read.key(), &read.span, access)?;
                    Ok(ReadResult { id: read.id, shard: read.shard, payloads })
                });
                answer(Output::Reply(to, Reply::Read(results.collect::<Result<_>>()?)))
            }
            Work::Gather { to, class, mut harvest } => {
                archive.complete_harvest(disk, &mut harvest, access_for(class))?;
                answer(Output::Reply(to, Reply::Read(vec![harvest.into_result()])))
            }
            Work::Scan { to, scan } => {
                answer(Output::Reply(to, Reply::Scanned(archive.scan(disk, scan, Access::Background)?)))
            }
            Work::Maintenance { id, task, buffered } => {
                answer(Output::Maintenance(id, task.run(buffered, archive, disk)?))
            }
        };
        Ok(Done { outcome, fitted: fitted(written)? })
    }
}

fn access_for(class: Class) -> Access {
    if class == Class::Backlog { Access::Background } else { Access::Prompt }
}
