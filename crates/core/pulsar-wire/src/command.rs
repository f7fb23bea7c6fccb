//! Every command as one enum. On the wire a command is a protobuf message with two fields: its
//! type, and its own fields under a tag equal to that type.

use message::fields::{Fields, Value, put_length, put_number};

use crate::DecodeError;
use crate::commands::*;
use crate::frequent::{read_ack, read_send};

const TYPE_TAG: u64 = 1;
const SEND: u32 = 6;
const ACK: u32 = 10;
const SUCCESS: u32 = 13;
const PING: u32 = 18;
const PONG: u32 = 19;
const CONSUMER_STATS_RESPONSE: u32 = 26;

/// Declares the enum, its conversions and its codec from one table, so that they cannot disagree.
macro_rules! commands {
    (
        inline { $($kind:literal => $name:ident($fields:ty),)* }
        boxed { $($boxed_kind:literal => $boxed_name:ident($boxed_fields:ty),)* }
    ) => {
        /// One command, in either direction. Any command's fields convert to it with `into()`.
        #[derive(Clone, Debug, PartialEq)]
        pub enum Command {
            /// Asks whether the other side is alive.
            Ping,
            /// The answer to a ping.
            Pong,
            $(#[doc = concat!("See [`", stringify!($fields), "`].")] $name($fields),)*
            $(#[doc = concat!("See [`", stringify!($boxed_fields), "`].")] $boxed_name(Box<$boxed_fields>),)*
            /// A send whose body failed its checksum and was dropped. Answer it, in its turn, with
            /// [`ServerError::Checksum`]. The frames after it are unharmed.
            DamagedSend(SendMessage),
            /// A [`Success`] for a subscribe, with statistics beside it. Go's client takes the name in those for
            /// its consumer's, and gives that when it subscribes again.
            Renamed(Box<ConsumerStatsResponse>),
            /// A type that Ledgerline does not implement. Answer it with [`refuse_unsupported`];
            /// without a request id, closing the connection is the only way to say no.
            Unsupported {
                /// The command's type.
                kind: u32,
                /// Its request id, if its type is known to begin with one.
                request_id: Option<u64>,
            },
            /// The answer to a request about a transaction.
            TransactionResponse(TransactionStep, Box<TransactionResponse>),
        }

        $(impl From<$fields> for Command {
            fn from(fields: $fields) -> Self {
                Self::$name(fields)
            }
        })*

        $(impl From<$boxed_fields> for Command {
            fn from(fields: $boxed_fields) -> Self {
                Self::$boxed_name(Box::new(fields))
            }
        })*

        impl Command {
            fn from_fields(kind: u32, fields: &[u8]) -> Result<Self, prost::DecodeError> {
                Ok(match kind {
                    PING => Self::Ping,
                    PONG => Self::Pong,
                    $($kind => Self::$name(prost::Message::decode(fields)?),)*
                    $($boxed_kind => Self::$boxed_name(prost::Message::decode(fields)?),)*
                    _ if let Ok(step) = TransactionStep::try_from(kind.cast_signed()) => {
                        Self::TransactionResponse(step, prost::Message::decode(fields)?)
                    }
                    _ => Self::Unsupported { kind, request_id: request_id_of(kind, fields) },
                })
            }

            pub(crate) fn write(&self, out: &mut Vec<u8>) {
                match self {
                    Self::Ping => write(PING, &(), out),
                    Self::Pong => write(PONG, &(), out),
                    $(Self::$name(fields) => write($kind, fields, out),)*
                    $(Self::$boxed_name(fields) => write($boxed_kind, fields, out),)*
                    Self::DamagedSend(fields) => write(SEND, fields, out),
                    Self::Renamed(stats) => {
                        put_length(CONSUMER_STATS_RESPONSE.into(), prost::Message::encoded_len(stats), out);
                        prost::Message::encode_raw(stats, out);
                        write(SUCCESS, &Success { request_id: stats.request_id }, out)
                    }
                    Self::Unsupported { kind, request_id: None } => write(*kind, &(), out),
                    Self::Unsupported { kind, request_id: Some(request_id) } => {
                        write(*kind, &Success { request_id: *request_id }, out)
                    }
                    Self::TransactionResponse(step, fields) => write(*step as u32, fields, out),
                }
            }
        }
    };
}

commands! {
    inline {
        6 => Send(SendMessage),
        7 => SendReceipt(SendReceipt),
        9 => Message(Message),
        10 => Ack(Ack),
        11 => Flow(Flow),
        12 => Unsubscribe(Unsubscribe),
        13 => Success(Success),
        20 => Redeliver(Redeliver),
        25 => ConsumerStats(ConsumerStats),
        27 => ReachedEndOfTopic(ReachedEndOfTopic),
        29 => GetLastMessageId(GetLastMessageId),
        31 => ActiveConsumerChange(ActiveConsumerChange),
        38 => AckResponse(AckResponse),
    }
    boxed {
        2 => Connect(Connect),
        3 => Connected(Connected),
        4 => Subscribe(Subscribe),
        5 => Producer(Producer),
        8 => SendError(SendError),
        14 => Error(ErrorResponse),
        15 => CloseProducer(CloseProducer),
        16 => CloseConsumer(CloseConsumer),
        17 => ProducerSuccess(ProducerSuccess),
        21 => PartitionedMetadata(PartitionedMetadata),
        22 => PartitionedMetadataResponse(PartitionedMetadataResponse),
        23 => Lookup(Lookup),
        24 => LookupResponse(LookupResponse),
        26 => ConsumerStatsResponse(ConsumerStatsResponse),
        28 => Seek(Seek),
        30 => GetLastMessageIdResponse(GetLastMessageIdResponse),
        32 => GetTopicsOfNamespace(GetTopicsOfNamespace),
        33 => GetTopicsOfNamespaceResponse(GetTopicsOfNamespaceResponse),
        34 => GetSchema(GetSchema),
        35 => GetSchemaResponse(GetSchemaResponse),
        36 => AuthChallenge(AuthChallenge),
        37 => AuthResponse(AuthResponse),
        39 => GetOrCreateSchema(GetOrCreateSchema),
        40 => GetOrCreateSchemaResponse(GetOrCreateSchemaResponse),
        50 => NewTransaction(NewTransaction),
        52 => AddPartitions(AddPartitions),
        54 => AddSubscriptions(AddSubscriptions),
        56 => EndTransaction(EndTransaction),
        62 => CoordinatorConnect(CoordinatorConnect),
        63 => CoordinatorConnected(CoordinatorConnected),
        64 => WatchTopics(WatchTopics),
        65 => WatchTopicsSuccess(WatchTopicsSuccess),
        66 => WatchedTopicsChange(WatchedTopicsChange),
        67 => UnwatchTopics(UnwatchTopics),
    }
}

impl Command {
    /// The refusal of a request.
    pub fn error(request_id: u64, error: ServerError, message: impl Into<String>) -> Self {
        ErrorResponse { request_id, error: error.into(), message: message.into() }.into()
    }

    #[inline]
    pub(crate) fn read(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut kind = None;
        let mut content = None;
        let mut beside = None;
        for field in Fields::new(bytes) {
            match field? {
                (TYPE_TAG, Value::Number(number)) => kind = u32::try_from(number).ok(),
                (tag, Value::Bytes(fields)) => beside = content.replace((tag, fields)),
                _ => {}
            }
        }
        let kind = kind.ok_or(DecodeError::Malformed("the command has no type"))?;
        let fields = match content {
            Some((tag, fields)) if tag == u64::from(kind) => fields,
            None if kind == PING || kind == PONG => &[],
            _ => return Err(DecodeError::Malformed("the command's fields do not match its type")),
        };
        let command = match beside {
            _ if kind == SEND
                && let Some(send) = read_send(fields) =>
            {
                return Ok(Self::Send(send));
            }
            _ if kind == ACK
                && let Some(ack) = read_ack(fields) =>
            {
                Ok(Self::Ack(ack))
            }
            Some((tag, stats)) if kind == SUCCESS && tag == u64::from(CONSUMER_STATS_RESPONSE) => {
                prost::Message::decode(stats).map(Self::Renamed)
            }
            _ => Self::from_fields(kind, fields),
        };
        let command = command.map_err(|source| DecodeError::Fields { kind, source })?;
        if command.has_unknown_mode() {
            return Err(DecodeError::Malformed(
                "the subscription type, access mode, ack type or action is unknown",
            ));
        }
        Ok(command)
    }

    /// An unknown number would read as its enum's first value, and be served as what it is not.
    fn has_unknown_mode(&self) -> bool {
        match self {
            Self::Ack(ack) => !AckType::is_valid(ack.ack_type),
            Self::Subscribe(subscribe) => !SubType::is_valid(subscribe.sub_type),
            Self::Producer(producer) => !AccessMode::is_valid(producer.access_mode),
            Self::EndTransaction(end) => !TransactionAction::is_valid(end.action),
            _ => false,
        }
    }
}

/// The error that answers a [`Command::Unsupported`].
pub fn refuse_unsupported(kind: u32, request_id: u64) -> Command {
    let error = ServerError::NotAllowed.into();
    let message = format!("Ledgerline does not support command type {kind}");
    let Some(step) = response_to(kind) else { return ErrorResponse { request_id, error, message }.into() };
    let fields =
        TransactionResponse { request_id, error: Some(error), message: Some(message), ..Default::default() };
    Command::TransactionResponse(step, Box::new(fields))
}

fn write(kind: u32, fields: &impl prost::Message, out: &mut Vec<u8>) {
    put_number(TYPE_TAG, kind.into(), out);
    put_length(kind.into(), fields.encoded_len(), out);
    fields.encode_raw(out);
}
