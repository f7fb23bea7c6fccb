//! Changes to files that survive a power cut.
//!
//! A file's bytes last once the file is synced, and its name once its folder is. The same holds for that folder's own
//! name, and whoever made the folder may have died before syncing it. So each function here syncs every folder on the way
//! to what it has changed, whether or not it has made them.

#![warn(missing_docs)]

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Writes a file whole or not at all, and makes its folders. A reader sees the old contents or the new.
pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    write_with_mode(path, contents, 0o666)
}

/// As [`write()`], for a file that never has more permissions than `mode`.
pub fn write_with_mode(path: &Path, contents: impl AsRef<[u8]>, mode: u32) -> io::Result<()> {
    let folder = folder_of(path);
    fs::create_dir_all(folder)?;
    let mut draft = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    draft.write_all(contents.as_ref())?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    sync_names(folder)
}

/// Makes a folder and those on the way to it, unless they exist.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    sync_names(folder)
}

/// Gives a file or a folder, whose contents are synced, another name in the same folder.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_names(folder_of(to))
}

/// Removes a file, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    unless_absent(fs::remove_file(path))?;
    unless_absent(sync_folder(folder_of(path)))
}

/// Makes the names in a folder last, and every name on the way to it.
pub fn sync_names(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    sync_folder(&folder)?;
    for ancestor in folder.ancestors().skip(1) {
        match sync_folder(ancestor) {
            Err(error) if is_not_ours_to_sync(&error) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// A folder that this user may not read, or whose file system is read-only or has no syncs, holds no name that this
/// program made.
fn is_not_ours_to_sync(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput
    )
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_replaced_with_its_mode_and_no_draft_stays() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a/b/key");
        write(&path, "public").unwrap();
        write_with_mode(&path, "secret", 0o600).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"secret");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        remove(&path).unwrap();
        remove(&dir.path().join("no/such/file")).unwrap();
        assert_eq!(fs::read_dir(folder_of(&path)).unwrap().count(), 0);
    }
}
