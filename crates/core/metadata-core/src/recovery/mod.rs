//! How the store gets its records back after it was restored from a backup, or lost.

pub mod backup;
pub mod freeze;
pub mod inheritance;
pub mod late_rights;
pub mod latecomer;
pub mod rebuild;
pub mod reinstate;
