//! `/ready` and `/metrics`.

use std::sync::{Arc, Mutex, OnceLock};

use net::status::{Metrics, Status};

use crate::hub::Hub;
use crate::{Directory, Server};

pub struct NodeStatus {
    waiting_for: Mutex<&'static str>,
    serving: OnceLock<(Arc<Hub>, Arc<Directory>)>,
}

impl Default for NodeStatus {
    fn default() -> Self {
        Self { waiting_for: Mutex::new("etcd"), serving: OnceLock::new() }
    }
}

impl NodeStatus {
    pub fn waiting_for(&self, what: &'static str) {
        *self.waiting_for.lock().expect("a panic ends the process") = what;
    }

    pub fn serving(&self, server: &Server) {
        self.serving.get_or_init(|| (server.hub.clone(), server.directory.clone()));
    }
}

impl Status for NodeStatus {
    /// A full node is ready all the same: it serves reads and recoveries, and says so in its metrics.
    fn ready(&self) -> Result<(), String> {
        let waiting_for =
            || format!("waiting for {}", self.waiting_for.lock().expect("a panic ends the process"));
        self.serving.get().map(drop).ok_or_else(waiting_for)
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let Some((hub, directory)) = self.serving.get() else { return };
        let stats = hub.call(|core, _| core.node.stats());
        for (name, help, value) in [
            ("entries_appended", "Entries taken from owners", stats.entries_appended),
            ("appended_bytes", "Payload bytes taken from owners", stats.bytes_appended),
            ("appends_refused", "Appends refused, for any reason", stats.appends_refused),
            ("entries_copied", "Entries taken from recoveries", stats.entries_copied),
            ("fences", "Fences received", stats.fences),
            ("memory_reads", "Reads answered from the buffers", stats.reads_from_memory),
            ("disk_reads", "Reads that went to a generation's file", stats.reads_from_disk),
            ("disk_read_bytes", "Bytes of runs read from generations' files", stats.bytes_read_from_disk),
            ("journal_syncs", "Batches written to the journal", stats.journal_syncs),
            (
                "journal_written_bytes",
                "Bytes written to the journal, with padding",
                stats.journal_bytes_written,
            ),
            ("chunks_written", "Chunks added to generations' files", stats.chunks_written),
            ("generation_syncs", "Syncs of generations' files", stats.generation_syncs),
            ("journal_gaps", "Damaged stretches found in the journal at the start", stats.journal_gaps),
            ("damaged_runs", "Runs in which an entry failed its checksum", stats.damaged_runs),
        ] {
            metrics.counter(&format!("storage_{name}"), help, value);
        }
        for (name, help, value) in [
            ("generations", "Generations that have a file", stats.generations),
            ("stored_bytes", "Size of the journal and the generations' files", stats.stored_bytes),
            ("buffered_bytes", "Entries in memory that await a flush", stats.buffered_bytes),
            ("journal_backlog_bytes", "Records that await the journal", stats.journal_backlog_bytes),
            ("free_bytes", "Room left on the disk or under the capacity", stats.free_bytes),
            ("full", "1 while appends are refused for lack of room", stats.full.into()),
        ] {
            metrics.gauge(&format!("storage_{name}"), help, value);
        }
        let histogram = directory.latency.histogram.clone();
        metrics.add("storage_journal_sync_seconds", "Time to write and sync one batch", histogram);
    }
}
