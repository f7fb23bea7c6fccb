//! Writing. Frames are encoded straight into a connection's buffer, which is written once a turn and
//! handed on to another connection as soon as it is empty.
//!
//! The buffer has no bound of its own: its owner asks how full it is, and decides what to give up.

use std::time::{Duration, Instant};
use std::{io, mem};

use crate::connection::Connection;
use crate::{ConnectionId, Event, Network};

/// Emptied buffers beyond this much are freed.
const SPARE_BYTES_MAX: usize = 16 << 20;

/// This much fills a packet, so waiting for more would save nothing.
const GATHERED_BYTES_MAX: usize = 60 << 10;

#[derive(Default)]
pub(crate) struct Output {
    buffer: Vec<u8>,
    written: usize,
    /// The kernel is full, or the socket is not connected yet. An event will say when that changes.
    pub blocked: bool,
    /// Listed for the next flush.
    dirty: bool,
    /// Listed for a later one.
    gathering: bool,
    /// The unhurried frames since the last write.
    frames: u32,
    /// The last write carried several. Otherwise the peer may well send one request at a time, and waiting
    /// for company would only slow it down.
    is_stream: bool,
    /// The owner awaits [`Event::Drained`] at this many queued bytes.
    drained_at: Option<usize>,
}

impl Output {
    fn queued(&self) -> usize {
        self.buffer.len() - self.written
    }
}

#[derive(Default)]
pub(crate) struct Spares {
    buffers: Vec<Vec<u8>>,
    bytes: usize,
}

impl Spares {
    fn take(&mut self) -> Vec<u8> {
        let buffer = self.buffers.pop().unwrap_or_default();
        self.bytes -= buffer.capacity();
        buffer
    }

    fn give(&mut self, mut buffer: Vec<u8>) {
        if buffer.capacity() > 0 && self.bytes + buffer.capacity() <= SPARE_BYTES_MAX {
            buffer.clear();
            self.bytes += buffer.capacity();
            self.buffers.push(buffer);
        }
    }
}

impl<T> Network<T> {
    /// Lets `encode` append to the connection's output. Does nothing if the connection has closed.
    pub fn write(&mut self, id: ConnectionId, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.append(id, encode).is_some() {
            self.queue_write(id);
        }
    }

    /// Like [`write`](Self::write), but on a connection that carries a stream of such frames this one may
    /// wait for others to share its packet. A hurried frame takes all earlier ones with it.
    pub fn write_unhurried(
        &mut self,
        id: ConnectionId,
        patience: Duration,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        let Some(output) = self.append(id, encode) else { return };
        output.frames = output.frames.saturating_add(1);
        if patience.is_zero() || !output.is_stream || output.queued() >= GATHERED_BYTES_MAX {
            self.queue_write(id);
        } else if !mem::replace(&mut output.gathering, true) {
            self.gathering.push_back((Instant::now() + patience, id));
        }
    }

    fn append(&mut self, id: ConnectionId, encode: impl FnOnce(&mut Vec<u8>)) -> Option<&mut Output> {
        let output = &mut self.connections.get_mut(id)?.output;
        if output.buffer.capacity() == 0 {
            output.buffer = self.spares.take();
        }
        encode(&mut output.buffer);
        Some(output)
    }

    fn queue_gathered(&mut self) {
        while let Some(&(_, id)) = self.gathering.front().filter(|(due, _)| *due <= Instant::now()) {
            self.gathering.pop_front();
            if let Some(connection) = self.connections.get_mut(id) {
                connection.output.gathering = false;
                self.queue_write(id);
            }
        }
    }

    /// The bytes that the kernel has not taken yet.
    pub fn queued_bytes(&self, id: ConnectionId) -> usize {
        self.connections.get(id).map_or(0, |connection| connection.output.queued())
    }

    /// Whether more than `limit` bytes are queued. If so, [`Event::Drained`] follows once they are down
    /// to half of the lowest limit that was exceeded.
    pub fn is_congested(&mut self, id: ConnectionId, limit: usize) -> bool {
        let Some(Connection { output, .. }) = self.connections.get_mut(id) else { return false };
        let congested = output.queued() > limit;
        if congested {
            output.drained_at = Some(output.drained_at.unwrap_or(usize::MAX).min(limit / 2));
        }
        congested
    }

    /// Ends a turn: one write for each connection that has something to send.
    pub fn flush(&mut self) {
        self.queue_gathered();
        let mut dirty = mem::take(&mut self.dirty);
        for id in dirty.drain(..) {
            let Some(connection) = self.connections.get_mut(id) else { continue };
            connection.output.dirty = false;
            connection.output.is_stream = mem::take(&mut connection.output.frames) > 1;
            if let Err(error) = connection.transmit() {
                self.fail(id, error);
                continue;
            }
            let output = &mut connection.output;
            let queued = output.queued();
            if queued == 0 {
                self.spares.give(mem::take(&mut output.buffer));
            }
            if output.drained_at.take_if(|level| queued <= *level).is_some() {
                self.events.push_back(Event::Drained(id));
            }
        }
        self.dirty = dirty;
    }

    pub(crate) fn queue_write(&mut self, id: ConnectionId) {
        let Some(Connection { output, .. }) = self.connections.get_mut(id) else { return };
        if !output.dirty && !output.blocked && output.queued() > 0 {
            output.dirty = true;
            self.dirty.push(id);
        }
    }
}

impl<T> Connection<T> {
    pub fn transmit(&mut self) -> io::Result<()> {
        let (Some(socket), output) = (&mut self.socket, &mut self.output) else { return Ok(()) };
        if output.queued() > 0 {
            output.written += socket.write(&output.buffer[output.written..])?;
            // A short write has filled the socket, which saves the write that would only say so.
            output.blocked = output.queued() > 0;
        }
        // Moving the rest only once it is the smaller part keeps the cost linear.
        if output.written >= output.queued() {
            output.buffer.drain(..mem::take(&mut output.written));
        }
        Ok(())
    }
}
