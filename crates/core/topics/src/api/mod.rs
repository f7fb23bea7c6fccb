//! The values that cross the crate's boundary: requests in, and events out. None of them belongs to a wire protocol.

mod address;
pub mod admin;
mod backlog;
pub mod census;
mod client_quirks;
pub mod devices;
mod event;
mod flow;
mod former_names;
pub mod groups;
mod indices;
mod labels;
mod lane_id;
mod mark;
mod message_id;
mod options;
mod ping;
mod refusal;
mod request;
pub mod transactions;

pub use self::address::{Address, Attachment, ClientId, Handle};
pub use self::backlog::{DropReason, Drops, Loss, Weight};
pub use self::client_quirks::{ClientQuirks, Counting, Host};
pub use self::event::{ConsumerStats, Delivery, Event, Events, LastId, ProducerAttached, SendId};
pub use self::flow::{Flow, Rate, per_second};
pub use self::former_names::FormerNames;
pub(crate) use self::indices::BATCH_BITS;
pub use self::indices::{Located, Progress, Scale, Target, Unplaced};
pub use self::labels::Labels;
pub use self::message_id::MessageId;
pub use self::options::{
    Access, Attach, ConsumerOptions, Mark, NAME_BYTES_MAX, ProducerOptions, Role, StartAt, SubscriptionKind,
};
pub use self::ping::PingNumber;
pub use self::refusal::{Refusal, RefusalKind};
pub use self::request::{Ack, BatchIndex, EntryPart, InTransaction, Redeliver, Request, SeekTarget};
