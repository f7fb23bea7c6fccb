//! The [catalogue](metadata_core::catalogue), and the [`Service`] that shares a broker's time among its namespaces.

mod service;

pub use metadata_core::catalogue::*;

pub use self::service::{Limits, Pass, Room, Service, Share, Work};

impl CatalogueStore for crate::Client {}
