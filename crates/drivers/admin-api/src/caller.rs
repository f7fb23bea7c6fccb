//! Whether the caller of a request can still be waiting for its answer.
//!
//! One that has given up may have repeated the request elsewhere, and gone on to publish. Its first request must then do
//! nothing. So a change first notes what exists, then makes this check, and from then on touches only what it has noted.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::{Instant, sleep};

use crate::failure::Failure;

const TICK: Duration = Duration::from_millis(100);
/// After so long a pause a caller may have given up without our hearing of it, as through a proxy.
const LONG_PAUSE: Duration = Duration::from_secs(2);
/// After a shorter one, it takes a moment to hear which callers have hung up.
const SHORT_PAUSE: Duration = Duration::from_millis(400);
/// A request that is read this soon after a pause may have lain in its socket throughout.
const BACKLOG: Duration = Duration::from_secs(1);

/// When this process last stood still.
pub struct Pauses(Mutex<Ticks>);

#[derive(Clone, Copy)]
struct Ticks {
    last: Instant,
    short_pause_ended: Option<Instant>,
    long_pause_ended: Option<Instant>,
}

impl Default for Pauses {
    fn default() -> Self {
        Self(Mutex::new(Ticks { last: Instant::now(), short_pause_ended: None, long_pause_ended: None }))
    }
}

impl Pauses {
    /// Must run for as long as requests are served.
    pub(crate) async fn watch(&self) {
        loop {
            self.tick();
            sleep(TICK).await;
        }
    }

    fn tick(&self) -> Ticks {
        let (mut ticks, now) = (self.0.lock().expect("a panic ends the process"), Instant::now());
        let gap = now - std::mem::replace(&mut ticks.last, now);
        if gap >= SHORT_PAUSE {
            ticks.short_pause_ended = Some(now);
        }
        if gap >= LONG_PAUSE {
            ticks.long_pause_ended = Some(now);
        }
        *ticks
    }
}

/// Whoever has sent a request.
pub struct Caller {
    arrived: Instant,
    has_left: AtomicBool,
}

/// Lives as long as the connection waits for the answer.
struct Connected(Arc<Caller>);

impl Drop for Connected {
    fn drop(&mut self) {
        self.0.has_left.store(true, Ordering::Relaxed);
    }
}

/// The middleware that notes when a request's caller hangs up. It must run on the connection's own thread: a starved thread
/// behind that one could take etcd's answer before it hears of a hang-up.
pub async fn watch_caller(mut request: Request, next: Next) -> Response {
    let caller = Arc::new(Caller { arrived: Instant::now(), has_left: AtomicBool::new(false) });
    request.extensions_mut().insert(Arc::clone(&caller));
    let _connected = Connected(caller);
    next.run(request).await
}

impl Caller {
    /// Whether its connection has stopped waiting for the answer.
    pub fn has_left(&self) -> bool {
        self.has_left.load(Ordering::Relaxed)
    }

    /// Whether the broker has stood still for long since the request could have arrived.
    pub(crate) fn has_met_pause(&self, pauses: &Pauses) -> bool {
        pauses.tick().long_pause_ended.is_some_and(|ended| self.arrived < ended + BACKLOG)
    }

    pub(crate) fn may_have_given_up(&self, pauses: &Pauses) -> bool {
        self.has_met_pause(pauses) || self.has_left()
    }

    /// Fails if the caller may have given up.
    pub(crate) async fn check(&self, pauses: &Pauses) -> Result<(), Failure> {
        if let Some(ended) = pauses.tick().short_pause_ended {
            tokio::time::sleep_until(ended + TICK).await;
        }
        if self.may_have_given_up(pauses) {
            return Err(Failure::unavailable(
                "this broker has stood still, so the request may be out of date and is taken no further; try again",
            ));
        }
        Ok(())
    }
}
