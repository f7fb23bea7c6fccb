//! The coverage marks that no seed has reached, which a table of counts cannot show.

use std::fs;
use std::path::Path;

use crate::Tally;

impl Tally {
    /// Looks for the marks in the source that this program was built from, if it is still there.
    pub fn unreached(&self) -> Vec<String> {
        let mut marks = Vec::new();
        for simulated in ["core", "checks/sim"] {
            find_marks(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(simulated), &mut marks);
        }
        marks.retain(|mark| !self.reached.contains_key(mark.as_str()));
        marks.sort_unstable();
        marks.dedup();
        marks
    }
}

fn find_marks(path: &Path, marks: &mut Vec<String>) {
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        find_marks(&entry.path(), marks);
    }
    let source = fs::read_to_string(path).unwrap_or_default();
    let calls = source.split(concat!("probe::", "reached(")).skip(1);
    marks.extend(
        calls.filter_map(|call| Some(call.trim_start().strip_prefix('"')?.split_once('"')?.0.to_owned())),
    );
}
