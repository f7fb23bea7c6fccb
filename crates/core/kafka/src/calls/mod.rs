//! The calls about topics' records and their places, and which file carries out any other.

mod fetch;
mod greeting;
mod metadata;
mod places;
mod produce;

use kafka_protocol::messages::ApiKey;

pub use self::greeting::{greet, take_bare_token};
pub use self::produce::Produce;
use crate::call::Call;
use crate::context::Cx;
use crate::frame::Frame;
use crate::groups;
use crate::session::Session;

/// Begins a call that has become its connection's first. The error says why that must be closed.
pub fn begin(
    key: ApiKey,
    frame: &Frame,
    session: &mut Session,
    cx: &mut Cx,
) -> Result<Box<dyn Call>, String> {
    let head = frame.head();
    Ok(match key {
        ApiKey::Metadata => Box::new(metadata::Metadata::begin(head, frame.decode()?, session, cx)),
        ApiKey::Fetch => Box::new(fetch::Fetch::begin(head, frame.decode()?, session, cx)),
        ApiKey::ListOffsets => Box::new(places::list_offsets(head, frame.decode()?, session, cx)),
        ApiKey::DeleteRecords => Box::new(places::delete_records(head, frame.decode()?, session, cx)),
        ApiKey::InitProducerId => Box::new(Some(produce::give_id(head, &frame.decode()?, cx))),
        ApiKey::CreateTopics
        | ApiKey::CreatePartitions
        | ApiKey::DeleteTopics
        | ApiKey::DescribeConfigs
        | ApiKey::IncrementalAlterConfigs => crate::admin::begin(key, frame, session, cx)?,
        _ => groups::begin(key, frame)?,
    })
}
