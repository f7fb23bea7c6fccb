//! The cluster's records in etcd.
//!
//! The crate `metadata-core` says what each request means, and all of it is exported here too. This crate runs those
//! requests on etcd or on an [`Embedded`] file, behind a [`Client`], and adds what needs a clock or a thread.

pub mod catalogue;
mod embedded;
mod enrolment;
mod etcd;
pub mod limits;
mod location;
mod stamped_file;

pub use embedded::Embedded;
pub use enrolment::stay_enrolled;
pub use etcd::{Adviser, Client, Copies, Endpoints, Listing, Membership};
pub use location::Location;
pub use metadata_core::*;
