//! Getting a core promptly, for the threads that a publish waits for.
//!
//! A thread that wakes on a busy core waits until the running one has used its slice, which is some 3 ms. Since Linux
//! 6.12 a thread may ask for shorter slices, and then goes first. It gets no larger share of the processor by that, so
//! this needs no privilege, and takes nothing from other programs. `journal/own-cores.md` has the measurements.

use std::io;
use std::time::Duration;

/// Lets the calling thread, when it wakes, go before any with longer slices. `slice` should cover its usual piece of work.
pub fn wake_promptly(slice: Duration) {
    if let Err(error) = set_slice(slice) {
        tracing::debug!(%error, "this thread keeps the scheduler's usual slices");
    }
}

/// Keeps the policy and the niceness that the operator has chosen.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library wraps these two calls")]
fn set_slice(slice: Duration) -> io::Result<()> {
    let check = |result| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
    // SAFETY: the struct has only integers. The kernel writes no more than its size, and reads the size that it wrote.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        check(libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0))?;
        attributes.sched_runtime = slice.as_nanos() as u64;
        check(libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0))
    }
}

#[cfg(not(target_os = "linux"))]
fn set_slice(_: Duration) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{getpriority_process, setpriority_process};

    use super::*;

    #[test]
    fn a_thread_keeps_its_niceness() {
        let nice_thread = std::thread::spawn(|| {
            setpriority_process(None, 19).unwrap();
            set_slice(Duration::from_millis(1)).unwrap();
            getpriority_process(None).unwrap()
        });
        assert_eq!(nice_thread.join().unwrap(), 19);
    }
}
