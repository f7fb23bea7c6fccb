//! Which build this process is.
//!
//! Only the final binary knows its commit, or else every commit would rebuild every crate.

use std::sync::OnceLock;

static COMMIT: OnceLock<String> = OnceLock::new();

/// Names this build. Only the first call counts.
pub fn install(commit: &str) {
    COMMIT.get_or_init(|| commit.to_owned());
}

/// The commit from which this program was built.
pub fn commit() -> &'static str {
    COMMIT.get().map_or("unknown", String::as_str)
}
