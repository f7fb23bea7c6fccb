//! Writing. Frames are encoded straight into a connection's buffer, which is written once a turn and
//! handed on to another connection as soon as it is empty.
//!
//! The buffer has no bound of its own: its owner asks how full it is, and decides what to give up.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use budget::Gather;
use bytes::Bytes;
use ledger::prefetch::prefetch;

use crate::buffers::{Output, OutputChange, SMALL_BYTES_MAX};
use crate::connection::Connection;
use crate::courier::Courier;
use crate::stream::{Outbox, Posted, Stream};
use crate::{ConnectionId, Event, Network};

/// Output that grows within a turn is reported in steps of this much, so an ordinary frame causes no report.
const REPORT_STEP_BYTES: usize = 16 << 10;

/// Fewer writes are over before a courier has woken.
const SHARED_WRITES_MIN: usize = 24;

impl<T> Network<T> {
    /// Lets `encode` append to the connection's output. Does nothing if the connection has closed.
    pub fn write(&mut self, id: ConnectionId, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.append(id, encode).is_some() {
            self.queue_write(id);
        }
    }

    /// Like [`write`](Self::write), but the frame ends with `body`, which is sent from where it lies. That pays from
    /// [`SHARED_BYTES_MIN`](crate::SHARED_BYTES_MIN) on.
    pub fn write_shared(&mut self, id: ConnectionId, encode_head: impl FnOnce(&mut Vec<u8>), body: Bytes) {
        if let Some(output) = self.append(id, encode_head) {
            output.share(body);
            // It reports the growth.
            self.write(id, |_| {});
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
        // A gathering buffer is written for milliseconds, and is not in the cache by the time that its end gets there.
        prefetch(output.buffer.as_ptr_range().end.cast::<[u8; 512]>());
        match output.gathering.add(!patience.is_zero(), output.queued()) {
            Gather::WriteNow => self.queue_write(id),
            Gather::StartTimer => self.gathering.push_back((Instant::now() + patience, id)),
            Gather::KeepWaiting => {}
        }
    }

    #[inline(always)]
    fn append(&mut self, id: ConnectionId, encode: impl FnOnce(&mut Vec<u8>)) -> Option<&mut Output> {
        let output = &mut self.connections.get_mut(id)?.output;
        if output.buffer.capacity() == 0 {
            output.buffer = self.spares.take(output.is_bulky);
        }
        encode(&mut output.buffer);
        let held = output.held();
        if output.reported.is_some_and(|reported| held >= reported + REPORT_STEP_BYTES) {
            output.reported = Some(held);
            self.output_changes.push_back(OutputChange { id, held, has_moved: false });
        }
        Some(output)
    }

    /// From now on [`next_output_change`](Self::next_output_change) reports on this connection.
    pub fn meter_output(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.output.reported.get_or_insert(0);
        }
    }

    /// Whether there is a report to take.
    #[inline]
    pub fn has_output_changes(&self) -> bool {
        !self.output_changes.is_empty()
    }

    /// The oldest report that the owner has not taken yet.
    #[inline]
    pub fn next_output_change(&mut self) -> Option<OutputChange> {
        self.output_changes.pop_front()
    }

    /// Causes an [`Event::Drained`], for a connection that its owner has held back for reasons of its own.
    pub fn report_drained(&mut self, id: ConnectionId) {
        self.events.push_back(Event::Drained(id));
    }

    fn queue_gathered(&mut self) {
        let now = Instant::now();
        while let Some(&(_, id)) = self.gathering.front().filter(|(due, _)| *due <= now) {
            self.gathering.pop_front();
            if let Some(connection) = self.connections.get_mut(id) {
                connection.output.gathering.timer_ended();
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

    /// Like [`is_congested`](Self::is_congested), but it first offers the queue to the kernel. So the limit bounds what
    /// waits for a slow peer, and not what a quick one gets in a turn.
    #[inline]
    pub fn stays_congested(&mut self, id: ConnectionId, limit: usize) -> bool {
        self.queued_bytes(id) > limit && {
            self.queue_write(id);
            self.flush_one(id);
            self.is_congested(id, limit)
        }
    }

    /// Ends a turn: one write for each connection that has something to send.
    pub fn flush(&mut self) {
        self.queue_gathered();
        self.flush_hurried();
    }

    /// Like [`flush`](Self::flush), but what is gathering goes on gathering, even if its time is up.
    pub fn flush_hurried(&mut self) {
        let mut dirty = mem::take(&mut self.dirty);
        let is_shared = self.is_hard_pressed && self.courier.is_some() && dirty.len() >= SHARED_WRITES_MIN;
        let mut outboxes = Vec::with_capacity(if is_shared { dirty.len() } else { 0 });
        for (index, &id) in dirty.iter().enumerate() {
            self.prefetch_next(&dirty[index + 1..]);
            if is_shared {
                outboxes.extend(self.post(id));
            } else {
                self.flush_one(id);
            }
        }
        if let Some(courier) = &self.courier {
            courier.send(outboxes);
        }
        dirty.clear();
        self.dirty = dirty;
    }

    /// Starts a thread that can share the small writes.
    pub fn hire_courier(&mut self) -> io::Result<()> {
        self.courier = Some(Courier::spawn()?);
        Ok(())
    }

    /// Says whether the loop is so short of time that the courier's help is worth its cost.
    pub fn set_hard_pressed(&mut self, is_hard_pressed: bool) {
        self.is_hard_pressed = is_hard_pressed;
    }

    /// Like [`flush_one`](Self::flush_one), but a small write is left in the outbox that this returns.
    fn post(&mut self, id: ConnectionId) -> Option<Arc<Outbox>> {
        self.stream(id)?.is_posting = true;
        self.flush_one(id);
        let stream = self.stream(id)?;
        stream.is_posting = false;
        (stream.posted == Posted::Unknown).then(|| Arc::clone(&stream.outbox))
    }

    fn stream(&mut self, id: ConnectionId) -> Option<&mut Stream> {
        Some(&mut self.connections.get_mut(id)?.socket.as_mut()?.stream)
    }

    /// Gives a connection this turn's write now, ahead of the others.
    pub fn flush_one(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        if !mem::take(&mut connection.output.dirty) {
            return;
        }
        let queued_before = connection.output.queued();
        if let Err(error) = connection.transmit() {
            if !connection.reading.outlasts_writing {
                self.fail(id, error);
                return;
            }
            connection.output.pieces = None;
            connection.output.buffer.clear();
            connection.output.written = 0;
            connection.output.blocked = false;
        }
        if let Some(held) = connection.settle_output() {
            let has_moved = connection.output.queued() < queued_before;
            self.output_changes.push_back(OutputChange { id, held, has_moved });
        }
        let output = &mut connection.output;
        output.gathering.written();
        let queued = output.queued();
        if queued == 0 {
            // Encoding a frame takes some room beyond its end.
            output.is_bulky = queued_before > SMALL_BYTES_MAX / 2;
            self.spares.give(mem::take(&mut output.buffer));
        }
        if output.drained_at.take_if(|level| queued <= *level).is_some() {
            self.events.push_back(Event::Drained(id));
        }
    }

    /// Tries a write although the kernel has not said that it has room, and reports what the output holds.
    pub fn try_write(&mut self, id: ConnectionId) {
        let Some(Connection { output, .. }) = self.connections.get_mut(id) else { return };
        self.output_changes.push_back(OutputChange { id, held: output.held(), has_moved: false });
        output.blocked = false;
        self.queue_write(id);
    }

    /// Sends the frames that are gathering now, and lets the next few frames go without waiting too.
    pub fn hurry(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.output.gathering.hurry();
            self.queue_write(id);
        }
    }

    pub(crate) fn queue_write(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        if !connection.output.dirty && !connection.output.blocked && connection.has_output() {
            connection.output.dirty = true;
            self.dirty.push(id);
        }
    }
}

impl<T> Connection<T> {
    /// After a write: what a metered connection's output holds, if there is anything to report.
    #[inline]
    fn settle_output(&mut self) -> Option<usize> {
        let output = &mut self.output;
        let reported = output.reported.as_mut().filter(|reported| **reported > 0 || output.blocked)?;
        // The buffer may be a spare that once held a large message, and a slow client would keep all of it.
        let length = output.buffer.len();
        if length > 0 && output.buffer.capacity() > 2 * length + REPORT_STEP_BYTES {
            output.buffer.shrink_to_fit();
        }
        *reported = length + output.pieces.as_ref().map_or(0, |pieces| pieces.bytes());
        Some(*reported)
    }

    pub fn transmit(&mut self) -> io::Result<()> {
        let (Some(socket), output) = (&mut self.socket, &mut self.output) else { return Ok(()) };
        if output.queued() > 0 || socket.may_have_unsent() {
            let rest = &output.buffer[output.written..];
            output.written += match &mut output.pieces {
                Some(pieces) => pieces.write(rest, |slices| socket.write_vectored(slices))?,
                None => socket.write(rest)?,
            };
            output.pieces.take_if(|pieces| pieces.bytes() == 0);
            // A short write has filled the socket, which saves the write that would only say so.
            output.blocked = output.queued() > 0 || socket.has_unsent();
        }
        // Moving the rest only once it is the smaller part keeps the cost linear.
        if output.written >= output.queued() {
            output.buffer.drain(..mem::take(&mut output.written));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_peer_is_congested_only_once_its_socket_is_full() {
        const LIMIT: usize = 1000;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut network = Network::new().unwrap();
        let id = network.connect(&listener.local_addr().unwrap().to_string(), ());
        let _unread = listener.accept().unwrap();
        network.wait(None).unwrap();
        let mut offered = 0;
        while !network.stays_congested(id, LIMIT) {
            network.write(id, |output| output.extend_from_slice(&[0; LIMIT]));
            offered += LIMIT;
        }
        assert!(offered > 10 * LIMIT, "it was held back after {offered} bytes");
        assert!(network.queued_bytes(id) <= 2 * LIMIT);
    }

    #[test]
    fn posted_bytes_that_found_no_room_leave_although_nothing_more_is_written() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut network = Network::new().unwrap();
        let id = network.connect(&listener.local_addr().unwrap().to_string(), ());
        let mut reader = listener.accept().unwrap().0;
        reader.set_nonblocking(true).unwrap();
        network.wait(None).unwrap();
        let mut sent = 0;
        loop {
            while let Ok(count) = network.stream(id).unwrap().write(&[0; 1 << 16]) {
                sent += count;
            }
            network.write(id, |output| output.push(1));
            sent += 1;
            if !network.post(id).unwrap().send().unwrap() {
                break;
            }
        }
        let (started, mut received) = (Instant::now(), Vec::new());
        while received.len() < sent {
            assert!(started.elapsed() < Duration::from_secs(60), "the last byte is stuck");
            reader.read_to_end(&mut received).unwrap_err();
            network.wait(Some(Duration::from_millis(10))).unwrap();
            network.flush();
        }
        assert_eq!(received.last(), Some(&1));
    }
}
