//! A metadata store inside the process, for `ledgerline standalone`: the store in memory, with every write
//! synced to one file before anyone hears of it.
//!
//! Leased records say which processes run. Here that is only this one, so they are never saved.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use ledger::{ClusterSettings, Revision};
use redb::{Database, ReadableTable, StorageBackend, TableDefinition};
use tokio::sync::broadcast;

use crate::feed::Event;
use crate::kv::{Item, Op, Outcome, Store, Txn};
use crate::stamped_file::StampedFile;
use crate::{Error, Fatal, MemoryStore, cluster, roll_call};

const RECORDS: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("records");
const REVISION: TableDefinition<(), u64> = TableDefinition::new("revision");
/// A watcher that falls this many commits behind starts again from a snapshot.
const COMMITS_KEPT: usize = 1024;

/// The events of each commit, and the revision after it.
pub(crate) type Commits = broadcast::Receiver<(Revision, Arc<[Event]>)>;

#[derive(Clone)]
pub struct Embedded(Arc<Mutex<State>>);

struct State {
    path: PathBuf,
    file: Database,
    memory: MemoryStore,
    commits: broadcast::Sender<(Revision, Arc<[Event]>)>,
    /// After a failed save, memory is ahead of the file and must never be read again.
    failure: Option<Fatal>,
}

impl Embedded {
    /// Opens the store in this file. A new one gets `settings`.
    pub fn open(path: &Path, settings: ClusterSettings) -> Result<Self, Fatal> {
        if !path.exists() {
            create(path).map_err(|error| failure(path, error))?;
        }
        let file = StampedFile::open(path).map_err(|error| failure(path, error))?;
        let file = Database::builder().create_with_backend(file).map_err(|error| failure(path, error))?;
        let memory = load(&file).map_err(|error| failure(path, error))?;
        let commits = broadcast::Sender::new(COMMITS_KEPT);
        let state = State { path: path.to_owned(), file, memory, commits, failure: None };
        let store = Self(Arc::new(Mutex::new(state)));
        // The file may be an old copy, and every start of this store is a cold one.
        let start = async {
            cluster::create(&store, settings).await?;
            roll_call::begin(&store, rand::random(), 0, false, transport::Clock::start().now().wall).await
        };
        match crate::memory::without_waiting(start) {
            Err(Error::Fatal(fatal)) => Err(fatal),
            _ => Ok(store),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Runs the transactions in turn. One sync covers them all.
    pub(crate) fn commit(&self, txns: &[Txn]) -> Result<Vec<Outcome>, Fatal> {
        self.state().commit(txns)
    }

    /// The present revision, and every commit from now on.
    pub(crate) fn subscribe(&self) -> (Revision, Commits) {
        let state = self.state();
        (state.memory.revision(), state.commits.subscribe())
    }

    /// What is under a prefix now, and every commit from now on.
    pub(crate) fn watch(&self, prefix: &str) -> Result<(Vec<Item>, Commits), Fatal> {
        let mut state = self.state();
        let listed = state.commit(&[Txn::of([Op::List(prefix.to_owned())])])?.remove(0);
        Ok((listed.reads.concat(), state.commits.subscribe()))
    }
}

impl Store for Embedded {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        Ok(self.commit(&[txn])?.remove(0))
    }
}

impl fmt::Debug for Embedded {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.state().path.fmt(formatter)
    }
}

impl State {
    fn commit(&mut self, txns: &[Txn]) -> Result<Vec<Outcome>, Fatal> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let outcomes = txns.iter().map(|txn| self.memory.apply(txn.clone())).collect();
        let events = self.memory.take_events();
        if !events.is_empty() {
            if let Err(error) = self.save(&events) {
                return Err(self.failure.insert(failure(&self.path, error)).clone());
            }
            let _ = self.commits.send((self.memory.revision(), events.into()));
        }
        Ok(outcomes)
    }

    fn save(&self, events: &[Event]) -> Result<(), redb::Error> {
        let mut write = self.file.begin_write()?;
        if probe::planted(probe::Bug::MetadataUnsynced) {
            write.set_durability(redb::Durability::None)?;
        }
        write.open_table(REVISION)?.insert((), self.memory.revision().0)?;
        let mut records = write.open_table(RECORDS)?;
        for event in events {
            match event {
                Event::Put(item) if item.lease.is_none() => {
                    records.insert(item.key.as_str(), (item.revision.0, item.value.as_slice()))?
                }
                Event::Put(_) | Event::Deleted(_) => records.remove(event.key())?,
            };
        }
        drop(records);
        Ok(write.commit()?)
    }
}

/// redb refuses a file whose creation was cut short, so the file gets its name only once it is whole.
fn create(path: &Path) -> Result<(), Box<dyn std::error::Error>> {
    let draft = path.with_extension("new");
    // Its lock keeps out another process that is starting too.
    let file = StampedFile::open(&draft)?;
    if path.exists() {
        return Ok(std::fs::remove_file(draft)?);
    }
    file.set_len(0)?;
    let _locked = Database::builder().create_with_backend(file)?;
    std::fs::rename(draft, path)?;
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    Ok(std::fs::File::open(folder)?.sync_all()?)
}

fn load(file: &Database) -> Result<MemoryStore, redb::Error> {
    // Only a write may open tables that do not exist yet. It is never committed.
    let write = file.begin_write()?;
    let revision = write.open_table(REVISION)?.get(())?.map_or(0, |revision| revision.value());
    let mut items = Vec::new();
    for record in write.open_table(RECORDS)?.iter()? {
        let (key, record) = record?;
        let (revision, value) = record.value();
        items.push(Item {
            key: key.value().into(),
            value: value.into(),
            revision: Revision(revision),
            lease: None,
        });
    }
    Ok(MemoryStore::restore(Revision(revision), items))
}

fn failure(path: &Path, error: impl fmt::Display) -> Fatal {
    Fatal::File { path: path.to_owned(), reason: error.to_string() }
}

#[cfg(test)]
mod tests {
    use formats::{Format, METADATA_FILE};
    use ledger::ClusterId;
    use redb::TableHandle;

    use super::*;

    #[test]
    fn golden_file() {
        let mut golden = golden::Golden::new(METADATA_FILE, "layout");
        golden.value("each line of the first page", METADATA_FILE.stamp());
        golden.value("where the redb database begins", crate::stamped_file::first_page().len());
        golden.value(RECORDS.name(), format_args!("{RECORDS}"));
        golden.value(REVISION.name(), format_args!("{REVISION}"));
        golden.check();
    }

    #[test]
    fn a_first_start_that_was_cut_short_is_begun_afresh() {
        let dir = tempfile::tempdir().unwrap();
        let (path, draft) = (dir.path().join("metadata"), dir.path().join("metadata.new"));
        // redb sets the length first, and writes its magic number last.
        std::fs::write(&draft, [crate::stamped_file::first_page(), vec![0; 1 << 20]].concat()).unwrap();
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
        Embedded::open(&path, settings).unwrap();
        assert!(path.exists() && !draft.exists(), "the file was created in place");
    }

    #[test]
    #[should_panic(expected = "it does not start")]
    fn known_issue_standalone_starts_although_a_byte_of_its_metadata_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("metadata");
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
        drop(Embedded::open(&path, settings).unwrap());
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[crate::stamped_file::first_page().len()] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        Embedded::open(&path, settings).expect("it does not start");
    }

    #[test]
    fn a_file_of_another_version_is_refused_by_name_and_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("metadata");
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
        let refusal = || {
            let before = std::fs::read(&path).unwrap();
            let refusal = Embedded::open(&path, settings).unwrap_err().to_string();
            assert!(std::fs::read(&path).unwrap() == before, "the file was changed");
            refusal
        };
        drop(Database::create(&path).unwrap());
        assert!(refusal().contains("metadata-file format 1, and this build reads format 2"));
        std::fs::write(&path, Format { version: 3, ..METADATA_FILE }.stamp()).unwrap();
        assert!(refusal().contains("metadata-file format 3, and this build reads format 2"));
        std::fs::write(&path, "something else").unwrap();
        assert!(refusal().contains("not Ledgerline's"));
    }
}
