//! The time by which requests date messages, and turn ages into moments.

use ledger::WallTime;

use crate::failure::Failure;

/// Fails while other nodes have not vouched for this broker's time. Its machine's clock may be days off.
pub fn now() -> Result<WallTime, Failure> {
    transport::Clock::agreed().ok_or_else(|| {
        Failure::unavailable("this broker has yet to agree on the time with other nodes; try another")
    })
}
