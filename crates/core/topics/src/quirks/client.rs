//! A client, as the workarounds know it. Those that keep no state are its methods, each in its own file.

use smol_str::SmolStr;

use crate::api::ClientQuirks;
use crate::stored::Host;

/// Who is at the other end of a connection.
#[derive(Clone, Debug, Default)]
pub struct Client {
    pub(super) client_quirks: ClientQuirks,
    pub host: Host,
    /// The subject of its token. It is empty in a cluster without authentication.
    pub subject: SmolStr,
    /// A number that no other connection to any lane has had.
    pub serial: u64,
}

impl Client {
    pub fn set_client_quirks(&mut self, client_quirks: ClientQuirks) {
        self.client_quirks = client_quirks;
    }

    /// Whether it speaks Kafka's protocol, so that its sends may say their [series](message::Series).
    pub fn goes_by_index(&self) -> bool {
        self.client_quirks.goes_by_index
    }

    /// For the workarounds of deduplication.
    pub fn client_quirks(&self) -> ClientQuirks {
        self.client_quirks
    }
}
