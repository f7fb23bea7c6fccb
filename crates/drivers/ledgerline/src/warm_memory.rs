//! Having the system supply memory just before a busy node needs it.
//!
//! The first touch of a huge page can take 10 ms, if the kernel must make room for it or a hypervisor has yet to back it.
//! A lane or a journal that is held up for that long misses the gate. So a thread of no importance finds out where the
//! allocator will go next, and takes those faults itself. That keeps up to 12 MB more resident. See
//! `journal/warm-memory.md`.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, io, ptr, thread};

use rustix::mm::{Advice, madvise};
use rustix::time::{ClockId, clock_gettime};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A process that has worked less than this since the last look is left alone.
const BUSY: Duration = Duration::from_millis(10);

const HUGE_PAGE_BYTES: usize = 2 << 20;
const PAGES_AHEAD: usize = 2;
/// The allocator takes small and medium blocks from different places. These are the size and number of the blocks
/// that show where each will come from, once the nearest holes are filled. Larger ones would be given back to the
/// system when they are freed, and that splits the huge pages around them.
const PROBES: [(usize, usize); 2] = [(8 << 10, 64), (64 << 10, 12)];

/// Starts the thread.
pub fn keep() -> io::Result<()> {
    keep_below(None)
}

/// The same, but once the process has `bytes_max` resident, it is [sparing](crate::process::use_memory_sparingly) for good.
pub fn keep_below(bytes_max: Option<u64>) -> io::Result<()> {
    let worked = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let run = move || {
        let mut warm = BTreeSet::new();
        loop {
            let before = worked();
            thread::sleep(LOOK_EVERY);
            if worked() >= before + BUSY {
                if bytes_max.is_some_and(|bytes_max| resident_bytes() > Some(bytes_max)) {
                    tracing::info!(
                        "memory is running short, so from now on it is given back as soon as it is free"
                    );
                    crate::process::use_memory_sparingly();
                    return mimalloc::collect(true);
                }
                transport::own_core::keep_clear_of_lanes();
                let next = next_pages();
                next.difference(&warm).copied().for_each(populate);
                warm = next;
            } else {
                warm.clear();
            }
        }
    };
    thread::Builder::new().name("warm-memory".into()).spawn(run).map(drop)
}

/// Without the program's own pages, which the system can drop.
fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    line.split_whitespace().next()?.parse::<u64>().ok().map(|kib| kib << 10)
}

/// The numbers of the huge pages that the allocator will use next.
fn next_pages() -> BTreeSet<usize> {
    let sizes = PROBES.into_iter().flat_map(|(bytes, count)| std::iter::repeat_n(bytes, count));
    let blocks: Vec<Vec<u8>> = sizes.map(Vec::with_capacity).collect();
    let reached = blocks.into_iter().map(|block| block.as_ptr().addr() / HUGE_PAGE_BYTES);
    reached.flat_map(|page| page..=page + PAGES_AHEAD).collect()
}

/// Its first byte brings all of a huge page, and small pages are no stall. A failure only leaves the fault to another thread.
#[allow(unsafe_code, reason = "`madvise` is unsafe for the sake of its other kinds of advice")]
fn populate(page: usize) {
    let start = ptr::without_provenance_mut(page * HUGE_PAGE_BYTES);
    // SAFETY: this advice changes no byte and no mapping, at any address.
    _ = unsafe { madvise(start, 1, Advice::LinuxPopulateWrite) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_is_in_use_counts_as_resident() {
        let in_use = std::hint::black_box(vec![7_u8; 20 << 20]);
        assert!(resident_bytes().unwrap() >= in_use.len() as u64);
    }

    #[test]
    fn memory_that_is_in_use_keeps_its_bytes() {
        let in_use = vec![7_u8; 3 * HUGE_PAGE_BYTES];
        next_pages().into_iter().chain([in_use.as_ptr().addr() / HUGE_PAGE_BYTES + 1]).for_each(populate);
        assert!(std::hint::black_box(in_use).iter().all(|&byte| byte == 7));
    }
}
