//! The right to run one cluster: a share of the machine's cores, and a block of its ports.
//!
//! A slot is a locked file in the system's temporary directory. So the tests of every checkout on
//! the machine take turns, and a test that is killed gives its slot back.

use std::fs::{self, File};
use std::net::TcpStream;
use std::time::Duration;

use rustix::fs::{FlockOperation, flock};

/// All slots lie below 32768, where Linux starts picking ports for outgoing connections.
const FIRST_PORT: u16 = 28000;
const PORTS_PER_SLOT: u16 = 160;
/// A cluster under test mostly waits, and with one at a time a small machine would take over an hour.
const FEWEST_SLOTS: usize = 2;
const MOST_SLOTS: usize = 24;
const CORES_PER_SLOT: usize = 2;

pub struct Slot {
    pub base_port: u16,
    _lock: File,
}

impl Slot {
    /// Waits its turn, however long the other tests take.
    pub fn acquire() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let wanted = (cores / CORES_PER_SLOT).clamp(FEWEST_SLOTS, MOST_SLOTS);
        loop {
            let mut held_by_tests = 0;
            for base_port in (FIRST_PORT..).step_by(PORTS_PER_SLOT.into()).take(MOST_SLOTS) {
                match lock(base_port) {
                    Some(lock) if ports_are_free(base_port) => return Self { base_port, _lock: lock },
                    // Another program uses these ports, so a later slot stands in for this one.
                    Some(_) => {}
                    None => held_by_tests += 1,
                }
                if held_by_tests == wanted {
                    break;
                }
            }
            assert!(held_by_tests > 0, "no block of ports from {FIRST_PORT} up is free");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

fn lock(base_port: u16) -> Option<File> {
    let dir = std::env::temp_dir().join("ledgerline-test-slots");
    fs::create_dir_all(&dir).unwrap();
    let file = File::create(dir.join(base_port.to_string())).unwrap();
    flock(&file, FlockOperation::NonBlockingLockExclusive).ok().map(|()| file)
}

/// Probes by connecting: a listener, however brief, could be inherited by another test's child.
fn ports_are_free(base_port: u16) -> bool {
    (base_port..base_port + PORTS_PER_SLOT).all(|port| TcpStream::connect(("127.0.0.1", port)).is_err())
}
