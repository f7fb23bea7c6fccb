//! What a shard has asked of its log, and who waits for each answer.

mod page_reads;
mod pending;
mod reads;
mod receipts;
mod waiting_charges;

pub use self::page_reads::{ConsumerBacklog, OperatorRequest, PageWaiters};
pub use self::pending::{Action, Confirmation, Indexing, Pending, Publish, Resend};
pub use self::reads::{Read, Reader, Reads};
pub use self::receipts::Receipts;
pub use self::waiting_charges::WaitingCharges;
