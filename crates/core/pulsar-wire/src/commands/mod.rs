//! The fields of each command.
//!
//! An enumerated field is stored as its number: write `SubType::Shared.into()`, and read it through
//! the method of the field's name. An optional field with a default has such a method too.

mod deliver;
mod lookup;
mod message_id;
mod produce;
mod schema;
mod session;
mod subscribe;
mod transactions;
mod unsupported;
mod watch;

pub use deliver::*;
pub use lookup::*;
pub use message::KeyValue;
pub use message_id::*;
pub use produce::*;
pub use schema::*;
pub use session::*;
pub use subscribe::*;
pub use transactions::*;
pub(crate) use unsupported::*;
pub use watch::*;
