//! Reading. All of a thread's connections share one buffer, and each keeps only what its reader leaves.
//!
//! A connection gets one read a turn, so a busy one cannot starve the rest.

use std::{io, mem};

use bytes::Bytes;

use crate::connection::Connection;
use crate::network::SCRATCH_BYTES;
use crate::{ConnectionId, Network, SHARED_BYTES_MIN};

/// A remainder up to this size is put in front of the next read; a larger one has the read added to it.
const PREFIX_BYTES_MAX: usize = SCRATCH_BYTES / 2;

/// What the connections that have more than they can be given share in one turn, and the least for each.
const BACKLOG_BYTES_PER_TURN: usize = 1 << 20;
const SHARE_BYTES_MIN: usize = 4 << 10;

/// After a large frame, a read takes only this much, so that little of the next one has to be copied.
const GLANCE_BYTES: usize = 4 << 10;

/// What has become of a frame that a reader [awaits](Network::await_frame).
pub enum Awaited {
    /// More of it has yet to come.
    Partial,
    /// All its bytes, in memory of their own.
    Whole(Bytes),
}

impl<T> Network<T> {
    /// A reader whose bytes end with the `start` of a frame of this `length` may hand that over. If it is large, the rest is read
    /// straight into memory of the frame's own, by [`read_awaited`](Self::read_awaited). That is reserved at once, so the peer
    /// must be trusted. Returns how many more bytes the reader has thereby consumed.
    pub fn await_frame(&mut self, id: ConnectionId, start: &[u8], length: usize) -> usize {
        assert!(start.len() < length, "a whole frame is not awaited");
        let connection = self.connections.get_mut(id).filter(|_| length >= 2 * SHARED_BYTES_MIN);
        let Some(connection) = connection else { return 0 };
        connection.unread = Vec::with_capacity(length);
        assert_eq!(connection.unread.capacity(), length, "a read must end with the frame");
        connection.unread.extend_from_slice(start);
        connection.reading.awaits_frame = true;
        start.len()
    }

    /// Answers [`Event::Readable`](crate::Event::Readable), unless it returns `None` because no frame is awaited.
    pub fn read_awaited(&mut self, id: ConnectionId) -> Option<Awaited> {
        let connection =
            self.connections.get_mut(id).filter(|it| it.reading.awaits_frame && !it.reading.paused)?;
        connection.reading.queued = false;
        connection.reading.interrupted = false;
        let awaited = match connection.receive_rest() {
            Ok(true) => {
                (connection.reading.awaits_frame, connection.reading.follows_frame) = (false, true);
                Awaited::Whole(mem::take(&mut connection.unread).into())
            }
            Ok(false) => Awaited::Partial,
            Err(error) => {
                self.fail(id, error);
                Awaited::Partial
            }
        };
        self.queue_read(id);
        Some(awaited)
    }

    /// Answers [`Event::Readable`](crate::Event::Readable). `reader` gets every byte that it has not yet
    /// consumed, and returns how many it consumes now: all whole frames, unless it pauses or closes.
    pub fn read(&mut self, id: ConnectionId, reader: impl FnOnce(&mut Self, &[u8]) -> usize) {
        self.note_turn(id);
        self.read_at_most(SCRATCH_BYTES, id, reader);
    }

    /// Like [`read`](Self::read), but the more connections are backlogged the less each gets. So however
    /// much they send, a turn stays short, and timers and other connections are served on time.
    /// The reader is offered no more than `buffered_max` bytes, counting those that it left before.
    pub fn read_share(
        &mut self,
        id: ConnectionId,
        buffered_max: usize,
        reader: impl FnOnce(&mut Self, &[u8]) -> usize,
    ) {
        let share = (BACKLOG_BYTES_PER_TURN / self.backlogged.max(1)).clamp(SHARE_BYTES_MIN, SCRATCH_BYTES);
        self.note_turn(id);
        self.read_within(share, id, buffered_max, reader);
    }

    /// Follows [`read_share`](Self::read_share) with a read of the full size, if that has left bytes in the socket and its
    /// reader has not paused.
    pub fn read_on(
        &mut self,
        id: ConnectionId,
        buffered_max: usize,
        reader: impl FnOnce(&mut Self, &[u8]) -> usize,
    ) {
        if self.connections.get_mut(id).is_some_and(|it| it.reading.arrived && !it.reading.interrupted) {
            self.read_within(SCRATCH_BYTES, id, buffered_max, reader);
        }
    }

    /// The connection has its read of this turn, so it may be queued for the next.
    fn note_turn(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.reading.queued = false;
        }
    }

    fn read_within(
        &mut self,
        share: usize,
        id: ConnectionId,
        buffered_max: usize,
        reader: impl FnOnce(&mut Self, &[u8]) -> usize,
    ) {
        let Some(Connection { unread, .. }) = self.connections.get_mut(id) else { return };
        // A read of no bytes would look like the end of the stream.
        let room = buffered_max.saturating_sub(unread.len()).max(1);
        // A buffer that grows by doubling leaves as much again behind it, just when memory is short.
        if buffered_max < usize::MAX && unread.len() > PREFIX_BYTES_MAX {
            unread.reserve_exact(room);
        }
        self.read_at_most(share.min(room), id, reader);
    }

    /// Answers [`Event::Readable`](crate::Event::Readable) by leaving the read for the next turn.
    pub fn postpone(&mut self, id: ConnectionId) {
        self.postponed.push(id);
    }

    fn read_at_most(
        &mut self,
        limit: usize,
        id: ConnectionId,
        reader: impl FnOnce(&mut Self, &[u8]) -> usize,
    ) {
        let mut scratch = mem::take(&mut self.scratch);
        assert!(!scratch.is_empty(), "reads do not nest");
        if let Err(error) = self.read_through(&mut scratch, limit, id, reader) {
            self.fail(id, error);
        }
        self.scratch = scratch;
        self.check_stranger(id);
        self.queue_read(id);
    }

    fn read_through(
        &mut self,
        scratch: &mut [u8],
        limit: usize,
        id: ConnectionId,
        reader: impl FnOnce(&mut Self, &[u8]) -> usize,
    ) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(id) else { return Ok(()) };
        if connection.reading.paused {
            return Ok(());
        }
        assert!(!connection.reading.awaits_frame, "an awaited frame is offered only whole");
        let limit =
            if mem::take(&mut connection.reading.follows_frame) { limit.min(GLANCE_BYTES) } else { limit };
        let mut unread = mem::take(&mut connection.unread);
        if !mem::take(&mut connection.reading.interrupted) {
            if unread.len() <= PREFIX_BYTES_MAX {
                scratch[..unread.len()].copy_from_slice(&unread);
                let room = unread.len()..SCRATCH_BYTES.min(unread.len() + limit);
                let end = unread.len() + connection.receive(&mut scratch[room])?;
                let consumed = reader(self, &scratch[..end]);
                self.keep(id, consumed, scratch[consumed..end].to_vec());
                return Ok(());
            }
            let count = connection.receive(&mut scratch[..limit])?;
            unread.extend_from_slice(&scratch[..count]);
        }
        let consumed = reader(self, &unread);
        self.keep(id, consumed, if consumed == 0 { unread } else { unread[consumed..].to_vec() });
        Ok(())
    }

    fn keep(&mut self, id: ConnectionId, consumed: usize, unread: Vec<u8>) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        connection.reading.has_begun |= consumed > 0;
        if let Some(number) = connection.stranger.filter(|_| consumed > 0) {
            self.strangers.note_request(number);
        }
        if !connection.reading.awaits_frame {
            connection.unread = unread;
        }
    }

    /// Whether what a connection's reader is offered begins with the first byte that the peer has sent.
    pub fn is_at_first_byte(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|connection| !connection.reading.has_begun)
    }

    /// Only a read finds this connection closed, so all that its peer sent before a reset is read. Output is then discarded.
    pub fn read_to_the_end(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.reading.outlasts_writing = true;
        }
    }

    /// Stops reading, so that TCP pushes back on the sender. Writing goes on.
    pub fn pause(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.reading.paused = true;
            connection.reading.interrupted = true;
        }
    }

    /// In the next turn, the reader is offered what it left.
    pub fn resume(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.reading.paused = false;
            self.queue_read(id);
        }
    }

    pub(crate) fn queue_read(&mut self, id: ConnectionId) {
        let Some(Connection { reading, .. }) = self.connections.get_mut(id) else { return };
        if (reading.arrived || reading.interrupted) && !reading.paused && !reading.queued {
            reading.queued = true;
            self.readable.push(id);
        }
    }
}

impl<T> Connection<T> {
    fn receive(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(socket) = &mut self.socket else { return Ok(0) };
        let count = socket.read(buffer, &mut self.reading.ended)?;
        // A short read has emptied the socket, which saves the read that would only say so.
        self.reading.arrived =
            count == buffer.len() || socket.was_cut_short() || (self.reading.ended && count > 0);
        Ok(count)
    }

    /// Reads more of the awaited frame, and returns whether it is whole.
    fn receive_rest(&mut self) -> io::Result<bool> {
        let Some(socket) = &mut self.socket else { return Ok(false) };
        let count = socket.read_more(&mut self.unread, &mut self.reading.ended)?;
        // Only a read that brings nothing shows for sure that the socket is empty, and it is cheap beside such a frame.
        self.reading.arrived = count > 0 || socket.was_cut_short();
        Ok(self.unread.len() == self.unread.capacity())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;
    use crate::Event;

    #[test]
    fn reading_on_takes_more_than_a_share_and_queues_the_connection_only_once() {
        const SENT: usize = 8 * SHARE_BYTES_MIN;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut network = Network::new().unwrap();
        let id = network.connect(&listener.local_addr().unwrap().to_string(), ());
        let mut peer = listener.accept().unwrap().0;
        peer.write_all(&[0; SENT]).unwrap();
        while !matches!(network.next_event(), Some(Event::Readable(_))) {
            network.wait(Some(std::time::Duration::from_millis(1))).unwrap();
        }
        network.backlogged = usize::MAX;
        let mut offered = Vec::new();
        let mut reader = |_: &mut Network<()>, bytes: &[u8]| {
            offered.push(bytes.len());
            bytes.len()
        };
        network.read_share(id, usize::MAX, &mut reader);
        network.read_on(id, 2 * SHARE_BYTES_MIN, &mut reader);
        assert_eq!(offered, [SHARE_BYTES_MIN, 2 * SHARE_BYTES_MIN]);
        assert_eq!(network.readable, [id]);
    }
}
