//! What the devices publish. Each message says which it is.

use bytes::Bytes;
use message::Metadata;

/// The devices' hosts are numbered from here.
pub const FIRST_DEVICE: usize = 2_000;
/// The first levels of the names. They choose two topics, or share one.
pub const ROUTES: [&str; 2] = ["north", "south"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Report {
    /// A truck's message, numbered within its route.
    Scan { truck: usize, route: usize, number: usize },
    /// The will of one of a device's connections. It goes by the first route.
    Will { device: usize, connection: usize },
}

impl Report {
    pub fn name(self) -> String {
        match self {
            Self::Scan { truck, route, .. } => format!("{}/{truck}", ROUTES[route]),
            Self::Will { .. } => format!("{}/wills", ROUTES[0]),
        }
    }

    pub fn payload(self) -> Bytes {
        match self {
            Self::Scan { truck, route, number } => format!("{truck} {route} {number}").into(),
            Self::Will { device, connection } => format!("{device} {connection}").into(),
        }
    }

    pub fn parse(payload: &[u8]) -> Option<Self> {
        let numbers: Result<Vec<_>, _> = str::from_utf8(payload).ok()?.split(' ').map(str::parse).collect();
        match numbers.ok()?[..] {
            [truck, route, number] => Some(Self::Scan { truck, route, number }),
            [device, connection] => Some(Self::Will { device, connection }),
            _ => None,
        }
    }
}

/// Whether an entry is a device's, and so none of the usual checker's business.
pub fn is_from_device(entry: &Bytes) -> bool {
    Metadata::of_body(entry).is_ok_and(|metadata| metadata.has_device_stamp)
}
