//! A *call* is a request that is being carried out. It is polled whenever its connection has news, until it has its answer.

use crate::context::Cx;
use crate::homes::Homes;
use crate::session::Session;

/// A request that has been begun.
pub trait Call: Send {
    /// Its answer, once it has one. Until then it has seen to it that its connection is stirred or woken.
    fn poll(&mut self, session: &mut Session, homes: &mut Homes, cx: &mut Cx) -> Option<Reply>;

    /// The memory that it has gathered for its answer.
    fn gathered_bytes(&self) -> usize {
        0
    }
}

/// What a request is answered with.
#[derive(Debug, Default)]
pub struct Reply {
    /// It is empty if the client expects no answer.
    pub frame: Vec<u8>,
    /// Why the connection is closed after it, if it is.
    pub farewell: Option<String>,
}

impl From<Vec<u8>> for Reply {
    fn from(frame: Vec<u8>) -> Self {
        Self {
            farewell: frame.is_empty().then(|| "an answer cannot be put into Kafka's protocol".into()),
            frame,
        }
    }
}

/// A call that has had its answer from the start.
impl Call for Option<Reply> {
    fn poll(&mut self, _: &mut Session, _: &mut Homes, _: &mut Cx) -> Option<Reply> {
        self.take()
    }
}
