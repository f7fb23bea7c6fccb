//! A consumer of several topics drops what one of them sends it before all of them have answered its seek.
//!
//! - Client: Java. Shown in 4.2. From 3.3, and 3.0.7, it grants permits when its seeks have ended.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: [`OTHER_SEEKS`], [`OTHER_SEEKS_MAX`], [`STAY_AFTER_SEEKS`].
//! - Bug: `journal/bugs/java-dropped-messages-during-its-seek.md`, `journal/bugs/java-reader-was-held-after-its-own-seek.md`.
//!
//! So its subscription is quiet for a while after the seek. A reader stays attached instead, until its grant shows that
//! all have answered. A durable consumer whose grant shows that only after the quiet is sent away once more.

use std::time::Duration;

use crate::api::ConsumerOptions;
use crate::entries::Offset;

/// How much longer than this one the seeks of a consumer's other partitions may take, if nothing tells when they end. It is
/// short of a second, which applications often wait for a message before they conclude that there is none.
pub const OTHER_SEEKS: Duration = Duration::from_millis(750);
/// The same, for a reader that does tell. By default its client tries each seek for 30 s, and awaits the answer as long.
pub const OTHER_SEEKS_MAX: Duration = Duration::from_secs(60);
/// How long that reader stays once it has told. Its application's next question then does not cross the eviction.
pub const STAY_AFTER_SEEKS: Duration = Duration::from_millis(100);
/// A shorter queue may be granted whole as a matter of course.
const TELLING_QUEUE_MIN: u32 = 4;

/// Whether an application reads other topics or partitions through the same consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Siblings {
    None,
    Possible,
    /// It is known to be a part of a reader of several.
    Certain,
}

impl Siblings {
    pub fn of(request: &ConsumerOptions) -> Self {
        match (request.may_have_siblings, request.has_siblings) {
            (_, true) => Self::Certain,
            (true, false) => Self::Possible,
            (false, false) => Self::None,
        }
    }
}

/// The watch over a durable consumer's first two grants, in a subscription that has sought.
#[derive(Debug, Default)]
pub struct LateSeek {
    /// The size of its only grant so far, if its next one may show that its seeks have ended late.
    first_grant: Option<u32>,
    /// The first entry that it has been sent, which is what its client has then dropped.
    first_sent: Option<Offset>,
}

impl LateSeek {
    pub fn on_send(&mut self, offset: Offset) {
        self.first_sent.get_or_insert(offset);
    }

    /// Returns the entry that the client may have dropped, if this grant shows that its seeks have only now ended. Any
    /// other grant after the first is for half a queue.
    pub fn on_grant(&mut self, permits: u32, is_first_since_seek: bool) -> Option<Offset> {
        let first = (is_first_since_seek && permits >= TELLING_QUEUE_MIN).then_some(permits);
        let is_whole_queue =
            std::mem::replace(&mut self.first_grant, first).is_some_and(|queue| queue <= permits);
        self.first_sent.filter(|_| is_whole_queue)
    }

    /// Its client gives back the permits of all that it had queued, so its next grant says nothing.
    pub fn on_redeliver(&mut self) {
        self.first_grant = None;
    }

    pub fn awaits_second_grant(&self) -> bool {
        self.first_grant.is_some()
    }
}
