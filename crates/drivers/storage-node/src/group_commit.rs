//! Whether the journal's syncs should be spaced out, so that each covers more appends.

use storage_engine::Job;

/// A lone producer that waits for each receipt, with its consumers' acks, makes fewer appends than this.
const APPENDS_MIN: usize = 4;
/// A batch of this size already costs more than its sync does.
const BYTES_MAX: u64 = 256 << 10;

/// Whether small appends are coming faster than syncs, so that waiting a little after this commit would gather many more.
pub fn is_worth_pacing(commit: &Job) -> bool {
    commit.commit_size().is_some_and(|(appends, bytes)| appends >= APPENDS_MIN && bytes < BYTES_MAX)
}
