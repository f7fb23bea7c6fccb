//! A metadata store inside the process, for `ledgerline standalone`: the store in memory, with every write
//! synced to two files before anyone hears of it.
//!
//! Nothing could rebuild these records, and no message can be read without them. So both files are checked at each start,
//! and one that is damaged or behind is written afresh from the other.
//!
//! Leased records say which processes run. Here that is only this one, so they are never saved.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use ledger::{ClusterId, ClusterSettings, Revision};
use redb::{Database, ReadableTable, StorageBackend, TableDefinition};
use tokio::sync::broadcast;

use crate::feed::Event;
use crate::kv::{Item, Op, Outcome, Store, Txn};
use crate::stamped_file::{Damaged, StampedFile};
use crate::{Error, Fatal, MemoryStore, cluster, key, roll_call};

const RECORDS: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("records");
const REVISION: TableDefinition<(), u64> = TableDefinition::new("revision");
/// A watcher that falls this many commits behind starts again from a snapshot.
const COMMITS_KEPT: usize = 1024;

/// The events of each commit, and the revision after it.
pub(crate) type Commits = broadcast::Receiver<(Revision, Arc<[Event]>)>;

#[derive(Clone)]
pub struct Embedded(Arc<Mutex<State>>);

type Failure = Box<dyn std::error::Error>;

/// One of the two files.
struct File {
    path: PathBuf,
    database: Database,
}

#[derive(Default, PartialEq)]
struct Contents {
    revision: Revision,
    items: Vec<Item>,
}

struct State {
    files: [File; 2],
    memory: MemoryStore,
    commits: broadcast::Sender<(Revision, Arc<[Event]>)>,
    /// After a failed save, memory is ahead of the file and must never be read again.
    failure: Option<Fatal>,
}

impl Embedded {
    /// The file that the store in `path` has, and its copy.
    pub fn files(path: &Path) -> [PathBuf; 2] {
        [path.to_owned(), path.with_added_extension("copy")]
    }

    /// Opens the store in this file. A new one gets `settings`.
    pub fn open(path: &Path, settings: ClusterSettings) -> Result<Self, Fatal> {
        Self::open_as_it_is(path)?.start(settings)
    }

    /// Readies the store for nodes. A new one gets `settings`.
    pub fn start(self, settings: ClusterSettings) -> Result<Self, Fatal> {
        // The file may be an old copy, and every start of this store is a cold one.
        let start = async {
            cluster::create(&self, settings).await?;
            // One process runs every node, so no earlier build does.
            crate::level::raise(&self).await?;
            roll_call::begin(&self, rand::random(), 0, false, transport::Clock::start().now().wall).await
        };
        match crate::without_waiting(start) {
            Ok(()) => Ok(self),
            Err(Error::Fatal(fatal)) => Err(fatal),
            Err(Error::Unknown(damage)) => Err(failure(&self.path(), damage)),
        }
    }

    /// Opens the file without reading or writing a record, so they may be of any version. It must then be [started](Self::start).
    pub fn open_as_it_is(path: &Path) -> Result<Self, Fatal> {
        let (files, Contents { revision, items }) = open_both(path)?;
        let memory = MemoryStore::restore(revision, items);
        let state = State { files, memory, commits: broadcast::Sender::new(COMMITS_KEPT), failure: None };
        Ok(Self(Arc::new(Mutex::new(state))))
    }

    /// The first of its two files.
    pub fn path(&self) -> PathBuf {
        self.state().files[0].path.clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Runs the transactions in turn. One sync of each file covers them all.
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
        self.state().files[0].path.fmt(formatter)
    }
}

impl State {
    fn commit(&mut self, txns: &[Txn]) -> Result<Vec<Outcome>, Fatal> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let outcomes = txns.iter().map(|txn| self.memory.apply(txn.clone())).collect();
        let events = self.memory.take_events();
        if !events.is_empty() {
            for File { path, database } in &self.files {
                if let Err(error) = save(database, self.memory.revision(), &events) {
                    return Err(self.failure.insert(failure(path, error)).clone());
                }
            }
            let _ = self.commits.send((self.memory.revision(), events.into()));
        }
        Ok(outcomes)
    }
}

impl Contents {
    /// Whether these are a later state of the same store.
    fn follow(&self, other: &Self) -> bool {
        self.revision > other.revision && other.cluster().is_none_or(|id| self.cluster() == Some(id))
    }

    /// In every version, the ID is what follows the first byte of the cluster's record.
    fn cluster(&self) -> Option<ClusterId> {
        let record = self.items.iter().find(|item| item.key == key::CLUSTER)?;
        postcard::from_bytes(record.value.get(1..)?).ok()
    }
}

fn open_both(path: &Path) -> Result<([File; 2], Contents), Fatal> {
    let [path, copy] = Embedded::files(path);
    if !path.exists() {
        if copy.exists() {
            let name = copy.display();
            let reason = format!("it is missing, and {name} belongs to it; copy that to its place");
            return Err(failure(&path, reason));
        }
        create(&path, &Contents::default(), false).map_err(|error| failure(&path, error))?;
    }
    let first = read(&path)?;
    let second = if copy.exists() { read(&copy)? } else { Err("it is missing".into()) };
    // The file that holds the truth stays open, and its lock keeps other processes off both.
    match (first, second) {
        (Ok((first, contents)), Ok((second, same))) if contents == same => Ok(([first, second], contents)),
        (first, Ok((second, contents))) if first.as_ref().ok().is_none_or(|it| contents.follow(&it.1)) => {
            keep(&path);
            Ok(([replace(path, first.err(), &contents)?, second], contents))
        }
        (Ok((first, contents)), second) => Ok(([first, replace(copy, second.err(), &contents)?], contents)),
        (Err(error), _) => Err(failure(&path, error)),
    }
}

/// The inner error is damage, which the other file can mend.
fn read(path: &Path) -> Result<Result<(File, Contents), Failure>, Fatal> {
    let file = match StampedFile::open(path) {
        Err(error) if !error.is::<Damaged>() => return Err(failure(path, error)),
        file => file,
    };
    Ok(file.and_then(|file| {
        // Otherwise redb believes a file that was closed in order.
        let database = Database::builder().set_check_integrity_on_open(true).create_with_backend(file)?;
        let contents = load(&database)?;
        Ok((File { path: path.to_owned(), database }, contents))
    }))
}

/// The copy that replaces this file may be the wrong one, after half a restore.
fn keep(path: &Path) {
    let kept = path.with_added_extension("replaced");
    let _ = std::fs::remove_file(&kept);
    if std::fs::hard_link(path, &kept).is_ok() {
        tracing::warn!(
            "{} is damaged or older than its copy; it is kept as {}",
            path.display(),
            kept.display()
        );
    }
}

fn replace(path: PathBuf, damage: Option<Failure>, contents: &Contents) -> Result<File, Fatal> {
    if let Some(damage) = damage.filter(|_| path.exists()) {
        tracing::warn!("{} is damaged, and is written afresh from the other copy: {damage}", path.display());
    }
    let database = create(&path, contents, true).map_err(|error| failure(&path, error))?;
    Ok(File { path, database })
}

fn save(database: &Database, revision: Revision, events: &[Event]) -> Result<(), redb::Error> {
    let mut write = database.begin_write()?;
    if probe::planted(probe::Bug::MetadataUnsynced) {
        write.set_durability(redb::Durability::None)?;
    }
    write.open_table(REVISION)?.insert((), revision.0)?;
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

/// redb refuses a file whose creation was cut short, so the file gets its name only once it is whole.
fn create(path: &Path, contents: &Contents, may_replace: bool) -> Result<Database, Failure> {
    let draft = path.with_added_extension("new");
    // Its lock keeps out another process that is starting too.
    let file = StampedFile::open(&draft)?;
    if path.exists() && !may_replace {
        std::fs::remove_file(draft)?;
        return Err("it is in use by another process; stop that, or choose another --dir".into());
    }
    file.set_len(0)?;
    let database = Database::builder().create_with_backend(file)?;
    save(&database, contents.revision, &Vec::from_iter(contents.items.iter().cloned().map(Event::Put)))?;
    durable::rename(&draft, path)?;
    Ok(database)
}

fn load(file: &Database) -> Result<Contents, redb::Error> {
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
    Ok(Contents { revision: Revision(revision), items })
}

fn failure(path: &Path, error: impl fmt::Display) -> Fatal {
    Fatal::File { path: path.to_owned(), reason: error.to_string() }
}

#[cfg(test)]
mod tests {
    use formats::{Format, METADATA_FILE};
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

    const MARK: &[u8] = b"what must not be lost";

    fn open(path: &Path, cluster: u64) -> Result<Embedded, Fatal> {
        Embedded::open(
            path,
            ClusterSettings { id: ClusterId(cluster), shards: 1, replication: Default::default() },
        )
    }

    /// Writes the mark, and returns both files as a kill would leave them, and as they are once closed.
    fn marked(path: &Path) -> [[Vec<u8>; 2]; 2] {
        let store = open(path, 1).unwrap();
        store.commit(&[Txn::of([Op::Put { key: "mark".into(), value: MARK.into(), lease: None }])]).unwrap();
        let bytes = || Embedded::files(path).map(|file| std::fs::read(file).unwrap());
        let killed = bytes();
        drop(store);
        [killed, bytes()]
    }

    fn has_mark(store: &Embedded) -> bool {
        let read = store.commit(&[Txn::of([Op::Get("mark".into())])]).unwrap().remove(0);
        read.reads[0].first().is_some_and(|item| item.value == MARK)
    }

    #[test]
    fn standalone_starts_although_a_byte_of_its_metadata_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("metadata");
        let (files, header) = (Embedded::files(&path), crate::stamped_file::first_page().len());
        for intact in marked(&path) {
            for (file, bytes) in files.iter().zip(&intact) {
                let mark = bytes.windows(MARK.len()).position(|it| it == MARK).unwrap();
                for at in [header, mark] {
                    files.iter().zip(&intact).for_each(|(file, bytes)| std::fs::write(file, bytes).unwrap());
                    let mut damaged = bytes.clone();
                    damaged[at] ^= 1;
                    std::fs::write(file, damaged).unwrap();
                    assert!(has_mark(&open(&path, 1).expect("it does not start")), "{file:?} at {at}");
                    // It has been mended, so now the other may go.
                    std::fs::write(files.iter().find(|it| *it != file).unwrap(), "something else").unwrap();
                    assert!(has_mark(&open(&path, 1).unwrap()), "{file:?} at {at}");
                }
            }
        }
    }

    #[test]
    fn the_file_that_the_copy_replaces_is_kept() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("metadata");
        drop(open(&path, 1).unwrap());
        let backup = std::fs::read(&path).unwrap();
        marked(&path);
        for displaced in [&b"something else"[..], &backup] {
            std::fs::write(&path, displaced).unwrap();
            assert!(has_mark(&open(&path, 1).unwrap()));
        }
        let kept = dir.path().join("metadata.replaced");
        assert!(kept.exists(), "it has gone");
        assert!(!has_mark(&open(&kept, 1).unwrap()));
    }

    #[test]
    fn the_newer_file_of_a_store_counts_and_the_copy_of_another_store_does_not() {
        let dir = tempfile::tempdir().unwrap();
        let (path, other) = (dir.path().join("metadata"), dir.path().join("other"));
        for file in Embedded::files(&path) {
            Embedded::files(&path).iter().for_each(|file| _ = std::fs::remove_file(file));
            drop(open(&path, 1).unwrap());
            let old = std::fs::read(&file).unwrap();
            marked(&path);
            std::fs::write(&file, old).unwrap();
            assert!(has_mark(&open(&path, 1).unwrap()), "{file:?}");
        }
        drop(open(&other, 2).unwrap());
        std::fs::rename(other, &path).unwrap();
        assert!(!has_mark(&open(&path, 2).unwrap()));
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
