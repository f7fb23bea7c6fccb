//! The files around the records. The metadata is copied before anything changes, since nothing else could rebuild it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

use formats::{MEMBER_DIRECTORY, UPGRADED_FROM};
use metadata::Embedded;

use crate::Error;
use crate::store::{self, Stage};

/// The folder that keeps the metadata as it was.
const BACKUP: &str = "before-upgrade";
const STAMP: &str = "format";
const STAMP_COPIES: usize = 32;

/// Converts the metadata of `ledgerline standalone`, if it is of version 2. The store's lock keeps other processes out.
pub fn standalone(embedded: &Embedded) -> Result<(), Error> {
    let file = embedded.path();
    let failed = |error| Error::File(file.clone(), error);
    tokio::runtime::Builder::new_current_thread().enable_time().build().map_err(failed)?.block_on(async {
        let stage = store::stage(embedded).await?;
        let dir = std::path::absolute(&file).map_err(failed)?.with_file_name("");
        if stage == Stage::Untouched {
            back_up(&dir, &Embedded::files(&file)).map_err(failed)?;
        }
        if stage != Stage::Done {
            store::records(embedded, drop).await?;
            tracing::info!("{} has been upgraded to this build's formats", dir.display());
        }
        Ok(())
    })
}

/// Makes a member's directory of version 2 this build's, so that its [records](crate::records) can be converted. It
/// leaves any other directory alone.
pub fn member_directory(dir: &Path) -> Result<(), Error> {
    restamp(dir).map_err(|error| Error::File(dir.into(), error))
}

fn restamp(dir: &Path) -> io::Result<()> {
    let stamp = match fs::read(dir.join(STAMP)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        stamp => stamp?,
    };
    if MEMBER_DIRECTORY.stamped_version(&stamp) != Some(UPGRADED_FROM.into()) {
        return Ok(());
    }
    let folder = File::open(dir)?;
    folder.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("its member is running; stop every node first"),
        TryLockError::Error(error) => error,
    })?;
    back_up(dir, &[STAMP, "origin", "etcd"].map(|name| dir.join(name)))?;
    durable::write(&dir.join(STAMP), MEMBER_DIRECTORY.stamp().repeat(STAMP_COPIES))
}

/// A backup gets its name once it is whole. One that is there already is from an upgrade that changed nothing, or was undone.
fn back_up(dir: &Path, sources: &[impl AsRef<Path>]) -> io::Result<()> {
    let (backup, draft) = (dir.join(BACKUP), dir.join(BACKUP).with_extension("new"));
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    let present = sources.iter().map(AsRef::as_ref).filter(|source| source.exists());
    if let Err(error) = copy_into(&draft, present) {
        // The disk may be full.
        _ = fs::remove_dir_all(&draft);
        return Err(io::Error::new(error.kind(), format!("cannot copy it to {}: {error}", backup.display())));
    }
    if backup.exists() {
        fs::remove_dir_all(&backup)?;
    }
    durable::rename(&draft, &backup)?;
    tracing::info!("the metadata from before the upgrade is kept in {}", backup.display());
    Ok(())
}

fn copy_into(folder: &Path, sources: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<()> {
    fs::create_dir(folder)?;
    for source in sources {
        let source = source.as_ref();
        let target = folder.join(source.file_name().expect("it is the name of a file or a folder"));
        if source.is_dir() {
            let entries = fs::read_dir(source)?.map(|entry| Ok(entry?.path()));
            copy_into(&target, entries.collect::<io::Result<Vec<_>>>()?)?;
            fs::set_permissions(&target, source.metadata()?.permissions())?;
        } else if source.is_file() && source.extension().is_none_or(|extension| extension != "tmp") {
            // etcd's `.tmp` files are room that it has set aside.
            fs::copy(source, &target)?;
            File::open(target)?.sync_all()?;
        }
    }
    File::open(folder)?.sync_all()
}
