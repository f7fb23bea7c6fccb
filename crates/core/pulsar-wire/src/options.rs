//! The fields of a request that ask for something that Ledgerline does not do.
//!
//! Protobuf lets a reader skip what it does not know, and the client would then believe that it had been obeyed.
//! So a field that we would fail to honour is refused here by its name. A hint, or what is true anyway of a single
//! cluster, passes. `docs/reference/protocol.md` lists them all.

use crate::{
    Ack, Command, Connect, InitialPosition, KeySharedMeta, KeySharedMode, KeyValue, Lookup, LookupOutcome,
    LookupResponse, NO_REQUEST, PartitionedMetadataResponse, PartitionsOutcome, Producer, SendMessage,
    ServerError, SubType, Subscribe,
};

/// A broker keeps and shows this much of a producer's or a consumer's properties. Pulsar allows 1,024 bytes of text.
pub const PROPERTY_BYTES_MAX: usize = 4096;

/// An option that is refused. Each error names the field as the protocol spells it, and says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum UnsupportedOption {
    #[error(
        "proxy_to_broker_url is set, but this port is not a door; give the broker a `door`, and connect to that"
    )]
    Proxy,
    #[error(
        "original_principal and original_auth_data are not supported; connect with the client's own token"
    )]
    OriginalPrincipal,
    #[error(
        "advertised_listener_name is not supported: a broker has one address, and no named listeners; leave the \
         client's listener name out"
    )]
    Listener,

    #[error("message_id is set, but shadow topics are not supported; the broker gives each message its ID")]
    ShadowId,
    #[error("{0} has a value that this broker does not know")]
    UnknownValue(&'static str),
    #[error("read_compacted is allowed only on an Exclusive or Failover subscription")]
    SharedCompaction,
    #[error("start_message_rollback_duration_sec is for readers; move a durable subscription with a seek")]
    DurableRollback,
    #[error("hashRanges are allowed only on an Exclusive subscription, or a Key_Shared one in STICKY mode")]
    HashRanges,
    #[error(
        "an ack's properties are not supported, since they serve only compaction; acknowledge without them"
    )]
    AckProperties,
    #[error(
        "metadata, the properties of a producer or a consumer, may have {PROPERTY_BYTES_MAX} bytes at most, counting 48 more for each property"
    )]
    LargeProperties,
}

impl Command {
    /// The answer that refuses this request, if it sets an option that is not supported. Sends and acks are answered
    /// in their turn, so they have [`SendMessage::check_options`] and [`Ack::check_options`] instead.
    pub fn refuse_options(&self) -> Option<Self> {
        let error = ServerError::NotAllowed;
        match self {
            Self::Connect(connect) => {
                let option = connect.check_options().err()?;
                Some(Self::error(NO_REQUEST, error, option.to_string()))
            }
            Self::Subscribe(request) => {
                let option = request.check_options().err()?;
                Some(Self::error(request.request_id, error, option.to_string()))
            }
            Self::Producer(request) => {
                let option = request.check_options().err()?;
                Some(Self::error(request.request_id, error, option.to_string()))
            }
            Self::Lookup(lookup) => {
                let option = lookup.check_options().err()?;
                let response = LookupResponse {
                    request_id: lookup.request_id,
                    outcome: LookupOutcome::Failed.into(),
                    error: Some(error.into()),
                    message: Some(option.to_string()),
                    ..LookupResponse::default()
                };
                Some(response.into())
            }
            Self::PartitionedMetadata(request) => {
                let option =
                    check_principal(&request.original_principal, &request.original_auth_data).err()?;
                let response = PartitionedMetadataResponse {
                    request_id: request.request_id,
                    outcome: PartitionsOutcome::Failed.into(),
                    error: Some(error.into()),
                    message: Some(option.to_string()),
                    partitions: 0,
                };
                Some(response.into())
            }
            _ => None,
        }
    }
}

impl Connect {
    fn check_options(&self) -> Result<(), UnsupportedOption> {
        refuse_if(self.proxy_to_broker_url.is_some(), UnsupportedOption::Proxy)?;
        check_principal(&self.original_principal, &self.original_auth_data)
    }
}

impl Lookup {
    fn check_options(&self) -> Result<(), UnsupportedOption> {
        refuse_if(!self.listener_name.is_empty(), UnsupportedOption::Listener)?;
        check_principal(&self.original_principal, &self.original_auth_data)
    }
}

impl Producer {
    fn check_options(&self) -> Result<(), UnsupportedOption> {
        check_properties(&self.properties)
    }
}

impl Subscribe {
    fn check_options(&self) -> Result<(), UnsupportedOption> {
        use UnsupportedOption::*;
        let is_shared = matches!(self.sub_type(), SubType::Shared | SubType::KeyShared);
        check_properties(&self.properties)?;
        refuse_if(!InitialPosition::is_valid(self.initial_position), UnknownValue("initialPosition"))?;
        refuse_if(self.read_compacted && is_shared, SharedCompaction)?;
        refuse_if(self.start_rollback_seconds > 0 && self.durable(), DurableRollback)?;
        self.key_shared.as_ref().map_or(Ok(()), |keys| keys.check_options(self.sub_type()))
    }
}

impl KeySharedMeta {
    fn check_options(&self, kind: SubType) -> Result<(), UnsupportedOption> {
        refuse_if(!KeySharedMode::is_valid(self.mode), UnsupportedOption::UnknownValue("keySharedMode"))?;
        let takes_ranges = match kind {
            SubType::Exclusive => true,
            SubType::KeyShared => self.mode() == KeySharedMode::Sticky,
            SubType::Shared | SubType::Failover => false,
        };
        refuse_if(!self.hash_ranges.is_empty() && !takes_ranges, UnsupportedOption::HashRanges)
    }
}

impl SendMessage {
    /// Checks that the command asks for nothing that is not supported. The topic checks its message.
    pub fn check_options(&self) -> Result<(), UnsupportedOption> {
        refuse_if(self.shadow_id.is_some(), UnsupportedOption::ShadowId)
    }
}

impl Ack {
    /// Checks that the ack asks for nothing that is not supported.
    pub fn check_options(&self) -> Result<(), UnsupportedOption> {
        refuse_if(self.properties.is_some(), UnsupportedOption::AckProperties)
    }
}

/// A proxy names the client for which it acts. To ignore that would give the client the proxy's rights.
fn check_principal(principal: &str, auth_data: &str) -> Result<(), UnsupportedOption> {
    refuse_if(!principal.is_empty() || !auth_data.is_empty(), UnsupportedOption::OriginalPrincipal)
}

fn check_properties(properties: &[KeyValue]) -> Result<(), UnsupportedOption> {
    let bytes: usize =
        properties.iter().map(|pair| size_of::<KeyValue>() + pair.key.len() + pair.value.len()).sum();
    refuse_if(bytes > PROPERTY_BYTES_MAX, UnsupportedOption::LargeProperties)
}

fn refuse_if(is_asked: bool, option: UnsupportedOption) -> Result<(), UnsupportedOption> {
    if is_asked { Err(option) } else { Ok(()) }
}
