//! What `--version` prints.

use std::sync::LazyLock;

/// The commit from which this program was built.
pub const COMMIT: &str = env!("LEDGERLINE_COMMIT");

/// The release and the commit, and then each format's version.
pub static TEXT: LazyLock<String> = LazyLock::new(|| {
    let formats = formats::ALL.map(|format| {
        let older = if format.oldest < format.version {
            format!(", and reads from {}", format.oldest)
        } else {
            String::new()
        };
        format!("  {} format {}{older}", format.name, format.version)
    });
    format!("{} (commit {COMMIT})\nIt reads and writes:\n{}", env!("CARGO_PKG_VERSION"), formats.join("\n"))
});
