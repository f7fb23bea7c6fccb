//! What a connection must bring up to date when it [moves](crate::edge::moves).

use lane::ClientId;
use ledger::{ShardId, Time};
use topics::devices::Edge;

use super::{Connection, Phase, RESTORE_AFTER};
use crate::edge::ids::LinkIndex;
use crate::edge::socket::Cx;

impl Connection {
    /// The shard of its first topic, at the one moment at which it may move. It has then asked that topic nothing, and awaits no
    /// answer of its home, so none of its questions has a time by this lane's clock.
    #[inline]
    pub fn take_destination(&mut self) -> Option<ShardId> {
        if self.has_its_lane {
            return None;
        }
        let shard = self.links.all.first()?.shard();
        self.has_its_lane = true;
        let is_at_ease = matches!(self.phase, Phase::Resuming(_) | Phase::Open) && self.hold.is_confirmed();
        // Where all names share a topic, no lane could serve them all.
        (is_at_ease && self.links.me.levels > 0).then_some(shard)
    }

    /// It has come to this lane, which has its own clock and its own budgets. The error says why its token may have no more connections.
    pub fn arrive(&mut self, (client, left_at): (ClientId, Time), cx: &mut Cx) -> Result<(), String> {
        let (now, links) = (cx.lane.now().time, &mut self.links);
        links.socket.client = client;
        links.me.address = Edge(cx.lane.id(), client.0);
        let [fixed, elastic] = cx.lane.device_accounts(&links.me.session.namespace);
        links.kept = fixed.charge(links.kept.amount());
        self.publishing.charge_to(&elastic);
        self.early.iter_mut().for_each(|early| early.charge_to(&elastic));
        if probe::planted(probe::Bug::MoveSettlesQueue) {
            self.publishing.on_stored(LinkIndex(0), links.all[0].highest_count(), links, cx);
        }
        self.hold.change_clock(left_at, now);
        (self.heard_at, self.excused_at, self.restore_at) = (now, now, now + RESTORE_AFTER);
        links.pass.as_ref().map_or(Ok(()), |pass| cx.driver.admit_subject(client, &pass.subject))
    }
}
