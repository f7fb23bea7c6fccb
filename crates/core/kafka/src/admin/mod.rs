//! The calls that create, change and delete topics.
//!
//! Each is a short *script* of requests to the broker's own admin API, made with the client's token. So the rights, the
//! quotas and the safety of those changes are exactly the API's.

mod configs;
mod script;
mod topics;

use kafka_protocol::messages::ApiKey;

use crate::call::Call;
use crate::context::Cx;
use crate::frame::Frame;
use crate::session::Session;

/// Begins such a call. The error says why its connection must be closed.
pub fn begin(key: ApiKey, frame: &Frame, session: &Session, cx: &mut Cx) -> Result<Box<dyn Call>, String> {
    let (head, login) = (frame.head(), &session.login);
    Ok(match key {
        ApiKey::CreateTopics => topics::create(head, frame.decode()?, login, cx),
        ApiKey::CreatePartitions => topics::grow(head, frame.decode()?, login, cx),
        ApiKey::DeleteTopics => topics::delete(head, frame.decode()?, login, cx),
        ApiKey::DescribeConfigs => configs::describe(head, frame.decode()?, login, cx),
        ApiKey::IncrementalAlterConfigs => configs::alter(head, frame.decode()?, login, cx),
        _ => unreachable!("{key:?} is no admin's call"),
    })
}
