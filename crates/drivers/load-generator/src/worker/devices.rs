//! Producers that are MQTT devices. At QoS 1 a resend may be stored twice, but nothing else may.

use anyhow::Result;
use pulsar_client::Handle;
use pulsar_client::clock::Nanos;

use super::state::Pending;
use super::{BEAT, Worker};
use crate::check::Kind;
use crate::fleet::{News, id_of};
use crate::payload::Stamp;

/// A device has so many messages unanswered at most. The others wait, and are timed from when they were due.
const WINDOW: usize = 1000;

impl Worker<'_> {
    /// Waits for the devices' sockets, if there are any. Returns for how long the other sockets may then be waited for.
    pub(super) fn hear_devices(&mut self, timeout: Nanos) -> Result<Nanos> {
        let Some(fleet) = &mut self.fleet else { return Ok(timeout) };
        let mut news = Vec::new();
        // The consumers' sockets cannot end this wait, so it is short.
        fleet.receive(if self.consumers.is_empty() { timeout } else { timeout.min(BEAT) }, &mut news)?;
        self.on_device_news(news).map(|()| 0)
    }

    pub(super) fn drop_devices(&mut self) -> Result<()> {
        let mut news = Vec::new();
        self.fleet.iter_mut().for_each(|fleet| fleet.drop_all_sockets(&mut news));
        self.on_device_news(news)
    }

    fn on_device_news(&mut self, news: Vec<News>) -> Result<()> {
        self.now = self.shared.clock.now();
        for news in news {
            match news {
                News::Online(handle) => {
                    self.note_attached(handle);
                    self.on_producer_attached(handle, None)?;
                }
                News::Offline(handle) => self.note_detached(handle),
                News::Stored(handle, id) => self.on_puback(handle, id),
                News::Fatal(why) => self.on_fatal(why)?,
            }
        }
        Ok(())
    }

    /// Sends the pending message with this index, if its device may.
    pub(super) fn transmit_from_device(&mut self, handle: Handle, index: usize) {
        let Some(fleet) = self.fleet.as_mut().filter(|fleet| fleet.is_online(handle)) else { return };
        let producer = &mut self.producers[handle];
        let Some(&Pending { sequence, ref dues, message_bytes, .. }) =
            producer.pending.get(index).filter(|_| index < WINDOW)
        else {
            return;
        };
        let (topic, is_resend) = (&mut self.topics[producer.topic], sequence < producer.written);
        let stamp = Stamp { producer: producer.number, sequence, due: dues[0] };
        fleet.publish(
            handle,
            sequence,
            is_resend,
            self.payloads.make(topic.number, stamp, message_bytes as usize),
        );
        producer.written = producer.written.max(sequence + 1);
        if is_resend {
            self.recorder.report.counts.resent += 1;
            topic.check.allow_copy(producer.number, sequence);
            if let Some(place) = topic.in_feed {
                self.topics[place.partition]
                    .check
                    .allow_copy(place.first_producer + producer.number, sequence);
            }
        }
    }

    fn on_puback(&mut self, handle: Handle, id: u16) {
        let producer = &self.producers[handle];
        match producer.pending.front().filter(|oldest| id_of(oldest.sequence) == id) {
            Some(oldest) => {
                self.take_receipt(handle, oldest.sequence, None);
                self.transmit_from_device(handle, WINDOW - 1);
            }
            None => {
                let name = self.topics[producer.topic].check.name().clone();
                let example = format_args!("{name}: the PUBACK for {id} is not for the oldest message");
                self.violation(Kind::OutOfOrder, example);
            }
        }
    }
}
