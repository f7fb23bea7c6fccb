//! The commands with which clients call a coordinator of transactions, and their answers.

use lane::{ClientId, CoordinatorCall};
use message::TransactionId;
use pulsar_wire::{
    Command, CoordinatorConnected, PartitionedMetadataResponse, PartitionsOutcome, ServerError,
    TransactionAction, TransactionResponse, TransactionStep,
};
use records::{COORDINATORS, TopicName};
use smol_str::SmolStr;
use topics::InTransaction;
use topics::transactions::{Answer, Call, Ending, Fault};

/// The names in a call are only shown to operators, so no more than these are passed on.
const NAMES_MAX: usize = 8;

/// The transaction that a send names, if it names any.
#[inline]
pub fn id_of(high: Option<u64>, low: Option<u64>) -> Option<TransactionId> {
    high.or(low).map(|_| TransactionId { coordinator: high.unwrap_or(0), number: low.unwrap_or(0) })
}

/// Whether a producer says, by a property, that it puts no plain message into a transaction's batch.
pub fn declares_unmixed_batches(producer: &pulsar_wire::Producer) -> bool {
    let mut properties = producer.properties.iter();
    properties.any(|pair| pair.key == "unmixed-batches" && pair.value.trim().eq_ignore_ascii_case("true"))
}

/// What an ack in the transaction with this number says besides.
#[inline(never)]
pub fn of_ack(ack: &pulsar_wire::Ack, number: u64) -> Box<InTransaction> {
    let sizes = ack.ids.iter().map(|id| id.batch_size.filter(|&size| size > 0).map(i32::cast_unsigned));
    Box::new(InTransaction {
        id: TransactionId { coordinator: ack.txn_id_high.into(), number },
        batch_sizes: sizes.collect(),
    })
}

/// Clients learn how many coordinators there are as the number of a topic's partitions.
pub fn count_of_coordinators(request_id: u64, partitions: u32) -> Command {
    PartitionedMetadataResponse {
        request_id,
        partitions,
        outcome: PartitionsOutcome::Success.into(),
        ..Default::default()
    }
    .into()
}

/// The call that a command makes, or else its answer. `None` if it is not for a coordinator.
pub fn parse(client: ClientId, command: Command) -> Option<Result<CoordinatorCall, Box<Command>>> {
    let name = |name: &str| SmolStr::from(&name[..name.floor_char_boundary(TopicName::BYTES_MAX)]);
    let (request_id, coordinator, call) = match command {
        // Every lane takes calls for every coordinator.
        Command::CoordinatorConnect(it) => {
            return Some(Err(Box::new(CoordinatorConnected { request_id: it.request_id }.into())));
        }
        Command::NewTransaction(it) => {
            (it.request_id, it.coordinator, Call::Begin { timeout_millis: it.timeout_millis })
        }
        Command::AddPartitions(it) => {
            let topics = it.topics.iter().take(NAMES_MAX).map(|topic| name(topic));
            (it.request_id, it.txn_id_high, Call::AddTopics(it.txn_id_low, topics.collect()))
        }
        Command::AddSubscriptions(it) => {
            let pairs = it
                .subscriptions
                .iter()
                .take(NAMES_MAX)
                .map(|each| (name(&each.topic), name(&each.subscription)));
            (it.request_id, it.txn_id_high, Call::AddSubscriptions(it.txn_id_low, pairs.collect()))
        }
        Command::EndTransaction(it) => {
            let ending = match it.action() {
                TransactionAction::Commit => Ending::Commit,
                TransactionAction::Abort => Ending::Abort,
            };
            (it.request_id, it.txn_id_high, Call::End(it.txn_id_low, ending))
        }
        _ => return None,
    };
    let call = CoordinatorCall { client, request_id, coordinator, call };
    Some(if coordinator < COORDINATORS {
        Ok(call)
    } else {
        Err(Box::new(response(&call, Some(Err(Fault::Unknown)))))
    })
}

/// Without an `answer` the coordinator has not been reached, and the call may or may not have been carried out.
pub fn response(call: &CoordinatorCall, answer: Option<Answer>) -> Command {
    let (step, asked) = match call.call {
        Call::Begin { .. } => (TransactionStep::New, 0),
        Call::AddTopics(number, _) | Call::Announce(number, ..) => (TransactionStep::AddPartitions, number),
        Call::AddSubscriptions(number, _) | Call::AnnounceAcks(number, ..) => {
            (TransactionStep::AddSubscriptions, number)
        }
        Call::End(number, _) => (TransactionStep::End, number),
    };
    let (number, failure) = match answer {
        Some(Ok(number)) => (number, None),
        Some(Err(fault)) => (asked, Some((error_code(fault), fault.to_string()))),
        None => {
            let reason = "the transaction's coordinator does not answer; try again";
            (asked, Some((ServerError::TransactionCoordinatorNotFound, reason.into())))
        }
    };
    let (error, message) = failure.map(|(error, message)| (error.into(), message)).unzip();
    let response = TransactionResponse {
        request_id: call.request_id,
        txn_id_low: number,
        txn_id_high: call.coordinator,
        error,
        message,
    };
    Command::TransactionResponse(step, Box::new(response))
}

fn error_code(fault: Fault) -> ServerError {
    match fault {
        Fault::Committed | Fault::Aborted => ServerError::InvalidTransactionStatus,
        Fault::Unknown => ServerError::TransactionNotFound,
        Fault::TimeoutTooLong => ServerError::NotAllowed,
        Fault::TooMany => ServerError::TooManyRequests,
    }
}
