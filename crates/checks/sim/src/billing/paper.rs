//! What the billing service publishes, and where.

use bytes::Bytes;
use message::{BatchEntries, Body, Metadata, TransactionId};

/// The number of the office's host. Those of the workers follow.
pub const FIRST_HOST: usize = 1_000;

pub const SCANS: &str = "persistent://public/default/scans";
pub const INVOICES: [&str; 2] =
    ["persistent://public/default/invoices", "persistent://public/default/copies"];
pub const FEEDS: [&str; 2] = ["persistent://public/default/scans*", "persistent://public/default/copies*"];
pub const PRODUCER_PREFIX: &str = "billing-";

pub type Scan = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Paper {
    Scan(Scan),
    Invoice(Scan, TransactionId),
    /// It is sent in a transaction that is known to have ended.
    Late(TransactionId),
    /// A plain message, which its client labels with the last transaction that it has used.
    Mislabelled(TransactionId),
    /// The first of a batch that has a plain message and one of this transaction, so that no ending may hide or show both.
    Mixed(TransactionId),
    /// A plain message that ends a reading of the invoices.
    Last,
}

impl Paper {
    pub fn to_bytes(self) -> Vec<u8> {
        let (head, id) = match self {
            Self::Scan(scan) => ([0, scan], None),
            Self::Invoice(scan, id) => ([1, scan], Some(id)),
            Self::Late(id) => ([2, 0], Some(id)),
            Self::Mislabelled(id) => ([3, 0], Some(id)),
            Self::Mixed(id) => ([5, 0], Some(id)),
            Self::Last => ([4, 0], None),
        };
        head.into_iter().chain(id.into_iter().flat_map(TransactionId::to_bytes)).collect()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let id = || TransactionId::from_bytes(bytes.last_chunk().expect("it names its transaction"));
        match bytes[0] {
            0 => Self::Scan(bytes[1]),
            1 => Self::Invoice(bytes[1], id()),
            2 => Self::Late(id()),
            3 => Self::Mislabelled(id()),
            5 => Self::Mixed(id()),
            _ => Self::Last,
        }
    }

    /// Those in an entry, in their order.
    pub fn all_in(body: &Body) -> Vec<Self> {
        let payload = body.payload().expect("an entry is delivered as it was sent");
        match body.metadata().expect("an entry is delivered as it was sent").batch_size {
            Some(_) => BatchEntries::new(payload).flatten().map(Self::from_bytes).collect(),
            None => vec![Self::from_bytes(payload)],
        }
    }
}

/// Whether an entry is the billing service's, and so none of the usual checker's business.
pub fn is_billing(entry: &Bytes) -> bool {
    Metadata::of_body(entry).is_ok_and(|metadata| metadata.producer_name.starts_with(PRODUCER_PREFIX))
}
