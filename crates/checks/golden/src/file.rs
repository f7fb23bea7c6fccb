//! Comparing a description with its golden file, and rewriting the file while its version is a draft.

use std::path::Path;

use formats::Format;
use similar::TextDiff;

/// The first line of a golden file. A release replaces it with [`FROZEN`].
const DRAFT: &str =
    "# Draft: no release has written this version. Only `make golden` may rewrite this file.\n";
const FROZEN: &str = "# Frozen";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Compare,
    Update,
}

/// Returns a notice for the developer if the file was rewritten, and an explanation if the test must fail.
pub fn reconcile(path: &Path, format: Format, actual: &str, mode: Mode) -> Result<Option<String>, String> {
    let file = std::fs::read_to_string(path).unwrap_or_default();
    let recorded = file.split_once('\n').map_or("", |(_, rest)| rest);
    if recorded == actual {
        return Ok(None);
    }
    let Format { name, version, .. } = format;
    let diff = TextDiff::from_lines(recorded, actual);
    let changed = format!("The {name} format differs from {}:\n\n{}", path.display(), diff.unified_diff());
    if file.starts_with(FROZEN) {
        return Err(format!(
            "{changed}\nVersion {version} has been released, and must never change. Undo the change, or add \
             version {} as crates/core/formats/README.md describes.",
            version + 1
        ));
    }
    let consequence = format!(
        "Version {version} is still a draft, so it keeps its number, but data that earlier builds wrote under that \
         number may no longer be readable. See crates/core/formats/README.md."
    );
    match mode {
        Mode::Compare => {
            Err(format!("{changed}\nIf you meant to change it, run `make golden`. {consequence}"))
        }
        Mode::Update => {
            std::fs::write(path, [DRAFT, actual].concat()).map_err(|error| error.to_string())?;
            Ok(Some(format!("{changed}\nThe file has been rewritten. {consequence}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_changes_only_on_request_and_a_frozen_file_never() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("golden.txt");
        let run = |actual, mode| reconcile(&path, formats::JOURNAL, actual, mode);
        assert!(run("old\n", Mode::Compare).is_err(), "a missing file does not pass");
        assert!(run("old\n", Mode::Update).unwrap().unwrap().contains("still a draft"));
        assert_eq!(run("old\n", Mode::Compare), Ok(None));
        assert!(run("new\n", Mode::Compare).unwrap_err().contains("-old\n+new\n"));

        std::fs::write(&path, "# Frozen in release 1.0.\nold\n").unwrap();
        assert!(run("new\n", Mode::Update).unwrap_err().contains("must never change"));
        assert_eq!(run("old\n", Mode::Compare), Ok(None));
    }
}
