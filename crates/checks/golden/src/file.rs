//! Comparing a description with its golden file, and rewriting the file while its level is a draft.

use std::path::Path;

use similar::TextDiff;

/// The first line of a file of additions.
const DRAFT: &str = "# Draft: no release has written this level. Only `make golden` may rewrite this file.\n";

/// How the first line begins once a release has written the level.
const FROZEN: &str = "# Frozen";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Compare,
    Update,
}

/// What a golden file says below its first line. One that is absent says nothing.
pub fn recorded(path: &Path) -> String {
    let file = std::fs::read_to_string(path).unwrap_or_default();
    file.split_once('\n').map_or("", |(_, rest)| rest).to_owned()
}

fn difference(path: &Path, actual: &str) -> Option<String> {
    let recorded = recorded(path);
    let diff = TextDiff::from_lines(recorded.as_str(), actual);
    (recorded != actual)
        .then(|| format!("The format differs from {}:\n\n{}", path.display(), diff.unified_diff()))
}

/// Returns an explanation if the test must fail.
pub fn compare_frozen(path: &Path, actual: &str) -> Result<(), String> {
    let Some(changed) = difference(path, actual) else { return Ok(()) };
    Err(format!(
        "{changed}\nThat level has been released, and must never change. Undo the change, or make it an addition in a \
         later level, as crates/core/formats/README.md describes."
    ))
}

/// Whether the level of this file is frozen. A file that is absent may not be added to such a level either.
fn is_level_frozen(path: &Path) -> bool {
    let mut files = path.parent().and_then(|folder| folder.read_dir().ok()).into_iter().flatten().flatten();
    files.any(|file| std::fs::read_to_string(file.path()).is_ok_and(|text| text.starts_with(FROZEN)))
}

/// Returns a notice for the developer if the file was rewritten, and an explanation if the test must fail.
pub fn reconcile_draft(path: &Path, actual: &str, mode: Mode) -> Result<Option<String>, String> {
    let Some(changed) = difference(path, actual) else { return Ok(None) };
    if is_level_frozen(path) {
        return compare_frozen(path, actual).map(|()| None);
    }
    let consequence = "What this file lists may be written only once the cluster is at its level. See \
                       crates/core/formats/README.md.";
    if mode == Mode::Compare {
        return Err(format!("{changed}\nIf you meant to change it, run `make golden`. {consequence}"));
    }
    let written = match actual {
        "" => std::fs::remove_file(path),
        _ => std::fs::write(path, [DRAFT, actual].concat()),
    };
    written.map_err(|error| error.to_string())?;
    Ok(Some(format!("{changed}\nThe file has been rewritten. {consequence}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_changes_only_on_request_and_a_frozen_file_never() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("golden.txt");
        let run = |actual, mode| reconcile_draft(&path, actual, mode);
        assert!(run("old\n", Mode::Compare).is_err(), "a missing file does not pass");
        assert!(run("old\n", Mode::Update).unwrap().unwrap().contains("has been rewritten"));
        assert_eq!(run("old\n", Mode::Compare), Ok(None));
        assert!(run("new\n", Mode::Compare).unwrap_err().contains("-old\n+new\n"));

        std::fs::write(&path, "# Frozen in release 1.0.\nold\n").unwrap();
        assert!(compare_frozen(&path, "new\n").unwrap_err().contains("must never change"));
        assert_eq!(compare_frozen(&path, "old\n"), Ok(()));
        assert_eq!(run("old\n", Mode::Update), Ok(None));
        assert!(run("new\n", Mode::Update).unwrap_err().contains("must never change"));
        assert!(reconcile_draft(&dir.path().join("another.txt"), "new\n", Mode::Update).is_err());
    }
}
