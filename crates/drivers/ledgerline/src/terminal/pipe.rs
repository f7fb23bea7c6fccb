//! A pipe to the next program, which tells when that has read all that was written.
//!
//! A write succeeds as soon as the kernel has the bytes. If that counted as printed, then `consume | head -n 1` would
//! ack hundreds of messages that nobody has seen.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::{Errno, ioctl_fionread, retry_on_intr};
use rustix::pipe::fcntl_setpipe_size;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// The writing end. It holds only one page, and so is writable exactly when it is empty.
pub struct Pipe<End>(End);

impl<End: AsFd> Pipe<End> {
    /// `None` if it is no pipe.
    pub fn of(end: End) -> io::Result<Option<Self>> {
        if FileType::from_raw_mode(fstat(&end)?.st_mode) != FileType::Fifo {
            return Ok(None);
        }
        let pipe = Self(end);
        loop {
            match fcntl_setpipe_size(&pipe.0, 1) {
                // An earlier writer has left more than a page in it.
                Err(Errno::BUSY) if pipe.wait_for_room()? => thread::sleep(LOOK_AGAIN_AFTER),
                Ok(_) | Err(Errno::BUSY) => return Ok(Some(pipe)),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Fails as a write would, if the reader has gone and left some of it.
    pub fn wait_until_read(&self) -> io::Result<()> {
        // Once it has been empty, any bytes in it are another writer's.
        let is_read = self.wait_for_room()? || ioctl_fionread(&self.0)? == 0;
        if is_read { Ok(()) } else { Err(ErrorKind::BrokenPipe.into()) }
    }

    /// Returns whether it still has a reader.
    fn wait_for_room(&self) -> io::Result<bool> {
        let mut watched = [PollFd::new(&self.0, PollFlags::OUT)];
        retry_on_intr(|| poll(&mut watched, None))?;
        Ok(!watched[0].revents().contains(PollFlags::ERR))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn another_writer_is_not_taken_for_a_reader_that_has_gone() {
        let (mut reader, writer) = io::pipe().unwrap();
        let writers = [writer.try_clone().unwrap(), writer].map(|end| {
            let mut pipe = Pipe::of(end).unwrap().unwrap();
            move || (0..5000).try_for_each(|_| pipe.0.write_all(b"x").and_then(|()| pipe.wait_until_read()))
        });
        let writers = writers.map(thread::spawn);
        assert_eq!(io::copy(&mut reader, &mut io::sink()).unwrap(), 10_000);
        assert!(writers.into_iter().all(|writer| writer.join().unwrap().is_ok()));
    }

    #[test]
    fn a_line_counts_only_once_it_has_been_read() {
        let (mut reader, writer) = io::pipe().unwrap();
        let mut pipe = Pipe::of(writer).unwrap().unwrap();
        let head = thread::spawn(move || reader.read(&mut [0; 4096]).unwrap());
        let mut print = || pipe.0.write_all(b"scan\n").and_then(|()| pipe.wait_until_read());
        print().unwrap();
        assert_eq!(print().unwrap_err().kind(), ErrorKind::BrokenPipe);
        assert_eq!(head.join().unwrap(), 5);
    }
}
