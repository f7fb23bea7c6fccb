//! Where a hung thread stands. Only for a process that is about to end, since the thread never runs again.
//!
//! The kernel tells whether it spins, is blocked or gets no processor. Only the thread itself can tell its stack, from a signal's handler.
#![allow(unsafe_code, reason = "no safe call runs code on another thread's stack")]

use std::backtrace::Backtrace;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use std::{fs, thread};

const WATCHED_FOR: Duration = Duration::from_millis(100);
/// A thread that is blocked in the kernel, or gets no processor, never takes the signal.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const END_WITHIN_SECONDS: u32 = 5;

static STACK: OnceLock<Backtrace> = OnceLock::new();

/// Logs all that can be learnt of the thread with this name.
pub fn log(name: &str) {
    let Some(id) = find(name) else { return };
    tracing::error!(thread = name, "a thread has hung: {}", as_the_kernel_sees(id));
    // The thread may be stopped while it holds a lock that the rest needs. The alarm then ends the process.
    // SAFETY: it takes no pointer.
    unsafe { libc::alarm(END_WITHIN_SECONDS) };
    match stop_for_its_stack(id, ANSWER_WITHIN) {
        Some(stack) => tracing::error!(thread = name, "it stood here: {}", in_one_line(stack)),
        None => tracing::error!(thread = name, "it takes no signal, so the kernel or the machine holds it"),
    }
}

fn find(name: &str) -> Option<i32> {
    let ids = fs::read_dir("/proc/self/task")
        .ok()?
        .filter_map(|task| task.ok()?.file_name().to_str()?.parse().ok());
    ids.filter(|&id| read(id, "comm").trim_end() == name).min()
}

/// Empty where the kernel does not offer it.
fn read(id: i32, file: &str) -> String {
    fs::read_to_string(format!("/proc/self/task/{id}/{file}")).unwrap_or_default()
}

fn as_the_kernel_sees(id: i32) -> String {
    let has_run = || read(id, "schedstat").split(' ').next()?.parse().ok().map(Duration::from_nanos);
    let before = has_run().unwrap_or_default();
    thread::sleep(WATCHED_FOR);
    let ran = has_run().unwrap_or_default().saturating_sub(before);
    let status = read(id, "status");
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim();
    let (state, cores, call) = (field("State:"), field("Cpus_allowed_list:"), read(id, "wchan"));
    format!(
        "its state is {state}, it ran for {ran:?} of {WATCHED_FOR:?} on cores {cores}, and its wait channel is {call}"
    )
}

fn stop_for_its_stack(id: i32, patience: Duration) -> Option<&'static Backtrace> {
    extern "C" fn note_stack(_: i32) {
        STACK.get_or_init(Backtrace::force_capture);
        // That has allocated, perhaps in the middle of another allocation, which therefore must not go on.
        loop {
            thread::sleep(Duration::MAX);
        }
    }
    // SAFETY: the handler has the signature that `signal` expects, and never returns to what it has interrupted.
    unsafe {
        libc::signal(libc::SIGUSR2, note_stack as *const () as libc::sighandler_t);
        #[cfg(target_os = "linux")]
        libc::syscall(libc::SYS_tgkill, libc::getpid(), id, libc::SIGUSR2);
    }
    let asked_at = Instant::now();
    while STACK.get().is_none() && asked_at.elapsed() < patience {
        thread::sleep(WATCHED_FOR / 10);
    }
    STACK.get()
}

fn in_one_line(stack: &Backtrace) -> String {
    Vec::from_iter(stack.to_string().split_whitespace()).join(" ")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[inline(never)]
    fn spin_for_ever(has_begun: &mpsc::Sender<()>) {
        has_begun.send(()).unwrap();
        loop {
            std::hint::spin_loop();
        }
    }

    #[test]
    fn a_thread_that_spins_tells_where() {
        let (sender, has_begun) = mpsc::channel();
        thread::Builder::new().name("spinner".into()).spawn(move || spin_for_ever(&sender)).unwrap();
        has_begun.recv().unwrap();
        let id = find("spinner").unwrap();
        assert!(as_the_kernel_sees(id).contains('('), "a state is named as in `R (running)`");
        let stack = in_one_line(stop_for_its_stack(id, Duration::MAX).unwrap());
        assert!(stack.contains("spin_for_ever"), "{stack}");
        // The thread may have been stopped inside the channel.
        std::mem::forget(has_begun);
    }
}
