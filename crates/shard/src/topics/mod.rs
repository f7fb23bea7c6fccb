//! One shard's topics: everything above its [`Log`].
#![allow(dead_code)]

mod shared;

use ledger::log::{Log, LogEvent};
use ledger::{Epoch, ShardId, Time};
use pulsar_wire::Frame;

pub use self::shared::{Attachment, Context, Shared, TopicStats, TopicTuning};
use crate::port::{ClientId, Clients};

pub struct Topics;

impl Topics {
    pub fn open(_: ShardId, _: Epoch, _: &mut Context<impl Log, impl Clients>) -> Self {
        Self
    }
    pub fn is_ready(&self) -> bool {
        false
    }
    pub fn handle(&mut self, _: ClientId, _: Frame, _: &mut Context<impl Log, impl Clients>) {}
    pub fn refuse_send(&mut self, _: ClientId, _: u64, _: &mut Context<impl Log, impl Clients>) {}
    pub fn on_log(&mut self, _: LogEvent, _: &mut Context<impl Log, impl Clients>) {}
    pub fn client_closed(&mut self, _: ClientId, _: &mut Context<impl Log, impl Clients>) {}
    pub fn client_drained(&mut self, _: ClientId, _: &mut Context<impl Log, impl Clients>) {}
    pub fn flush(&mut self, _: &mut Context<impl Log, impl Clients>) {}
    pub fn deadline(&self) -> Time {
        Time::NEVER
    }
    pub fn abandon(self, _: Option<&str>, _: &mut impl Clients, _: &mut Shared) {}
    pub fn take_load(&mut self) -> u64 {
        0
    }
    pub fn alerts(&self) -> impl Iterator<Item = &str> {
        std::iter::empty()
    }
}
