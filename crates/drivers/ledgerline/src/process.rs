//! What every subcommand wants of its process: logs, enough sockets, and no life after a panic.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};
use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;
use transport::log::{self, Log};

pub fn prepare() {
    log_to_stderr();
    raise_open_file_limit();
    abort_on_panic();
}

fn log_to_stderr() {
    let filter = EnvFilter::try_from_env("LEDGERLINE_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Log);
    if logs_as_json() {
        logs.json().flatten_event(true).with_span_list(false).init();
    } else {
        logs.with_ansi(stderr().is_terminal()).init();
    }
}

// JSON gives a collector fields to index; its cost was not measured. It is off by default because a first log is read
// in a terminal. Turn it on where logs are collected. See journal/off-by-default.md.
fn logs_as_json() -> bool {
    std::env::var_os("LEDGERLINE_LOG_FORMAT").is_some_and(|format| format == "json")
}

/// Who has run this command, and its arguments, for an audit line. No argument is a secret.
pub fn invocation() -> String {
    let user = ["SUDO_USER", "USER"].into_iter().find_map(|name| std::env::var(name).ok());
    let user = user.unwrap_or_else(|| format!("user {}", rustix::process::getuid().as_raw()));
    let words: Vec<_> = std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned()).collect();
    format!("{user} ran: ledgerline {}", words.join(" ")).replace(char::is_control, "\u{fffd}")
}

/// Ends the process, with the reason as the last line of its log.
pub fn fail(error: &anyhow::Error) -> ! {
    log::take_last_word();
    if logs_as_json() {
        tracing::error!("{error:#}");
    } else {
        _ = Log.write(format!("error: {error:#}\n").as_bytes());
    }
    log::finish();
    std::process::exit(1)
}

/// The usual soft limit is 1,024, and a broker holds thousands of sockets.
fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "cannot raise the limit on open files; raise it with `ulimit -n`");
    }
}

/// The allocator keeps freed memory for seconds, and for good in an idle process. The buffers of large messages leave
/// holes that the next ones do not fit, so a broker with slow consumers would hold three times what it has counted.
pub fn return_large_buffers_at_once() {
    // Just above the allocator's largest page, so that smaller buffers are reused as before.
    const LARGE_KIB: std::ffi::c_long = 4096 + 64;
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, LARGE_KIB);
}

/// With huge pages, each block that a thread has barely touched is resident in full, and freed memory stays for seconds.
/// Both are faster, so this is only for a process that has little memory. See journal/storage-memory.md.
pub fn use_memory_sparingly() {
    const PURGE_DELAY_MILLIS: std::ffi::c_long = 0;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MILLIS);
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn huge pages off, so this node may need 60 MB more than `memory_bytes`");
    }
}

/// A node that outlived one of its threads could give wrong answers. Release builds abort anyway;
/// this makes the builds that tests run behave the same.
fn abort_on_panic() {
    // The usual report goes straight to standard error, and would wait for ever if that is blocked.
    std::panic::set_hook(Box::new(|panic| {
        let mut report = format!("thread '{}' {panic}\n", thread::current().name().unwrap_or("<unnamed>"));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            report += &backtrace.to_string();
        }
        _ = Log.write(report.as_bytes());
        log::finish();
        std::process::abort();
    }));
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    #[test]
    fn the_buffer_of_a_large_message_leaves_memory_when_it_is_freed() {
        const PAGES: usize = 1280;
        const ALONE: &str = "TEST_HAS_ITS_OWN_PROCESS";
        // Other tests' threads would take the freed pages, and make them resident again.
        if std::env::var_os(ALONE).is_none() {
            let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
            let name = "process::tests::the_buffer_of_a_large_message_leaves_memory_when_it_is_freed";
            let said = alone.args(["--exact", name]).env(ALONE, "1").output().unwrap().stdout;
            let said = String::from_utf8_lossy(&said);
            assert!(said.contains("1 passed; 0 failed"), "{said}");
            return;
        }
        super::return_large_buffers_at_once();
        let page_bytes = rustix::param::page_size();
        let (page_map, mut entries) = (std::fs::File::open("/proc/self/pagemap").unwrap(), [0; 8 * PAGES]);
        let buffer = std::hint::black_box(vec![1_u8; PAGES * page_bytes]);
        let first_page = buffer.as_ptr().addr() / page_bytes;
        drop(buffer);
        page_map.read_exact_at(&mut entries, 8 * first_page as u64).unwrap();
        let is_resident = |entry: &&[u8; 8]| u64::from_ne_bytes(**entry) >> 63 == 1;
        let resident = entries.as_chunks().0.iter().filter(is_resident).count();
        assert!(resident < PAGES, "all its pages are still resident");
    }
}
