//! Refusing the commands that Ledgerline does not implement, in the form that the client waits for.
//! A client that gets the wrong form hears nothing until its request times out.

use message::fields::{Fields, Value};

use super::TransactionStep;

/// The request id of an unsupported command, if it is of a type known to start with one.
pub(crate) fn request_id_of(kind: u32, fields: &[u8]) -> Option<u64> {
    response_to(kind)?;
    Fields::new(fields).map_while(Result::ok).find_map(|field| match field {
        (1, Value::Number(request_id)) => Some(request_id),
        _ => None,
    })
}

/// The response to a request about a transaction has the next number.
pub(crate) fn response_to(kind: u32) -> Option<TransactionStep> {
    TransactionStep::try_from(kind.wrapping_add(1).cast_signed()).ok()
}
