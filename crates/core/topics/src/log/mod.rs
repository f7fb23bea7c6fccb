//! What a shard has asked of its log, and who waits for each answer.

mod page_reads;
mod pending;
mod reads;
mod waiting_charges;

pub use self::page_reads::{ConsumerBacklog, OperatorRequest, PageWaiters};
pub use self::pending::{Action, Confirmation, HeldReceipts, Indexing, Pending, Publish, Resend};
pub use self::reads::{Read, Reader, Reads};
pub use self::waiting_charges::WaitingCharges;
