//! A call that its device has given up takes no session.
//!
//! What follows a `CONNECT` is read ahead, so that a close behind it is seen in time. A proxy may hold a call back for
//! long, and pass it on when its device has given it up. Only that close then tells it from a new one.

use std::time::Duration;

use lane::traffic::Work;

use super::{Connection, End, Phase};
use crate::edge::early::Early;
use crate::edge::handshake::id_for;
use crate::edge::socket::Cx;
use crate::names::session_name;
use crate::packets::Frame;

/// A proxy passes the close on a moment after the bytes.
const CLOSE_LAG_MAX: Duration = Duration::from_millis(200);
/// A call that has waited here for longer than this is judged by its age, even if it has been given up.
const FRESH_MAX: Duration = Duration::from_secs(1);

impl Connection {
    pub fn on_frame(&mut self, frame: &Frame, cx: &mut Cx) -> Result<(), End> {
        // The acks that free a place may lie behind other packets.
        let is_put_off = self.unplaced.is_some() && frame.work() != Work::Ack && !frame.is_ping();
        if !(self.is_before_ticket() || is_put_off) {
            return self.act_on(frame, cx);
        }
        self.heard_at = cx.lane.now().time;
        let [_, elastic] = cx.lane.device_accounts(&self.links.me.session.namespace);
        self.early.get_or_insert_with(|| Box::new(Early::new(elastic.charge(0)))).push(frame.clone());
        Ok(())
    }

    /// Acts on what was read ahead, as far as it is ready to.
    pub(super) fn catch_up(&mut self, cx: &mut Cx) -> Result<(), End> {
        let Some(mut early) = self.early.take() else { return Ok(()) };
        while let Some(frame) = early.pop_if(|frame| !self.is_unready_for(frame.work())) {
            self.act_on(&frame, cx)?;
        }
        if early.is_empty() {
            return if early.is_closed { Err(End::Lost) } else { Ok(()) };
        }
        self.early = Some(early);
        Ok(())
    }

    /// Whether it is too soon to ask for its session. It asks again by itself.
    pub(super) fn may_yet_close(&self, cx: &Cx) -> bool {
        let Phase::Applying(application) = &self.phase else { return false };
        self.early.as_ref().is_some_and(|early| !early.is_closed && !early.has_goodbye())
            && application.age.at(cx.lane.driver_time()) < CLOSE_LAG_MAX
    }

    /// Gives a call that comes with its own close a session that nobody else has, and no will. It may be old, so it must
    /// not touch its device's. But it may be a sensor's that publishes and hangs up, so its messages are stored, unless
    /// its device would send them again.
    pub(super) fn disown(&mut self, cx: &mut Cx) -> bool {
        let Phase::Applying(application) = &mut self.phase else { return false };
        let is_given_up = self.early.as_ref().is_some_and(|early| early.is_closed && !early.has_goodbye());
        let is_fresh = application.ticket.is_none() && application.age.at(cx.lane.driver_time()) < FRESH_MAX;
        if self.is_disowned || !(is_given_up && is_fresh) {
            return false;
        }
        probe::reached("devices: a call comes with its own close");
        self.is_disowned = true;
        self.links.me.session.name = session_name(None, &id_for(self.links.me.edge));
        self.warrant = None;
        application.terms.will = None;
        application.terms.expiry_seconds = 0;
        true
    }
}
