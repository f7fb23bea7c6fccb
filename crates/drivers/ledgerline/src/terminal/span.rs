//! Where a reader starts and ends.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use pulsar_client::Id;
use pulsar_wire::{GetLastMessageIdResponse, MessageId};

use crate::place::{EARLIEST, LATEST, Place, place};

/// A broker counts a start by time back from its own clock, which may differ from this machine's by so much.
const SKEW_SECONDS: u64 = 60;

#[derive(clap::Args)]
pub struct Span {
    /// Start here: `earliest`, `latest`, a message's id as LEDGER:ENTRY, an age such as 2h, or 2027-01-04T09:00:00Z
    #[arg(long, value_name = "PLACE", value_parser = place, conflicts_with_all = ["subscription", "latest"])]
    from: Option<Place>,
    /// End with this id, or before this time, or with what is the `latest` message now [default: never]
    #[arg(long, value_name = "PLACE", value_parser = place, conflicts_with = "subscription")]
    to: Option<Place>,
}

impl Span {
    /// An ID means something in one partition only.
    pub fn check_for_partitions(&self) -> Result<()> {
        let is_id =
            |place| matches!(place, Some(Place::Id(ledger, _)) if ![EARLIEST, LATEST].contains(&ledger));
        ensure!(
            !is_id(self.from) && !is_id(self.to),
            "the topic has partitions, and each has its own ids; name one as TOPIC-partition-N, or give a time"
        );
        Ok(())
    }

    pub fn first_id(&self) -> Option<MessageId> {
        if let Some(Place::Id(ledger, entry)) = self.from {
            Some(MessageId::new(ledger, entry))
        } else {
            None
        }
    }

    /// How far back a reader must start if it attaches within `patience_seconds`. What that brings too much is not printed.
    pub fn rollback_seconds(&self, patience_seconds: u64) -> Option<u64> {
        let Some(Place::Time(time)) = self.from else { return None };
        Some(time.elapsed().unwrap_or_default().as_secs() + patience_seconds + SKEW_SECONDS)
    }

    /// The publish times to print. They need not rise within a topic, so a late one does not end the reading.
    pub fn times(&self) -> Range<u64> {
        let millis =
            |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let of = |place| if let Some(Place::Time(time)) = place { Some(millis(time)) } else { None };
        of(self.from).unwrap_or(0)..of(self.to).unwrap_or(u64::MAX)
    }

    /// The end of one partition, before its broker has been asked.
    pub fn end(&self) -> End {
        match self.to {
            None => End::Never,
            Some(Place::Id(ledger, entry)) => End::AtMost(Id::of(MessageId::new(ledger, entry))),
            Some(Place::Time(_)) => End::AtMost(Id::of(MessageId::LATEST)),
        }
    }
}

/// Where the reading of one partition ends. `None` comes before every message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Never,
    /// Here, or with the message that the broker names as its last.
    AtMost(Option<Id>),
    Reached,
}

impl End {
    pub fn includes(self, id: MessageId) -> bool {
        match self {
            Self::Never => true,
            Self::AtMost(last) => Id::of(id) <= last,
            Self::Reached => false,
        }
    }

    /// All up to this has been read, or will never be sent.
    pub fn pass(&mut self, id: Option<Id>) {
        if matches!(*self, Self::AtMost(last) if last <= id) {
            *self = Self::Reached;
        }
    }

    /// The broker has named the topic's last message, and how far the reader has got.
    pub fn learn(&mut self, answer: &GetLastMessageIdResponse, last_read: Option<Id>) {
        if let Self::AtMost(last) = self {
            *last = Id::of(answer.last_message_id).min(*last);
        }
        self.pass(answer.mark_delete_position.and_then(Id::of).max(last_read));
    }
}
