//! What a connection does with the answers of its home and its topics.

use mqtt_proto::v5::DisconnectReasonCode as Code;
use records::TopicName;
use security::Right;
use topics::devices::{EdgeNews, Filter, GuestAsk, Objection, TopicNews};

use super::{Connection, End, Phase};
use crate::edge::ids::{GuestNumber, LinkIndex, LinkNumber, Slot};
use crate::edge::link::Stage;
use crate::edge::links::may_consume;
use crate::edge::socket::{Cx, Refusal};
use crate::edge::subscribing::{self, Pending};

/// Two tickets that are this close are of one invitation.
const RENEWALS_MAX: i64 = 1 << 16;

impl Connection {
    pub fn on_news(&mut self, news: EdgeNews, cx: &mut Cx) -> Result<(), End> {
        if let EdgeNews::Invited(_) = news {
            if self.may_yet_close(cx) {
                return Ok(());
            }
            if self.disown(cx) {
                self.apply(cx);
                return Ok(());
            }
        }
        match (news, &mut self.phase) {
            (EdgeNews::Closed, Phase::Closing(_)) => self.phase = Phase::Over,
            (_, Phase::Closing(_) | Phase::Over) => {}
            (EdgeNews::Refused(Objection::Superseded), Phase::Applying(_)) => {
                let reason = "its session may have had a newer connection";
                return Err(End::CutShort(Refusal::new(Code::SessionTakenOver, reason)));
            }
            (EdgeNews::Copied(topic, serial), _) => subscribing::on_copied(&topic, serial, &mut self.links),
            (EdgeNews::Staying, Phase::Applying(_)) => self.is_deferred = true,
            (EdgeNews::Staying, _) => self.hold.confirm(cx.lane.now().time),
            (EdgeNews::Refused(objection), _) => return Err(End::CutShort(objection.into())),
            (EdgeNews::Invited(ticket), Phase::Applying(application)) => {
                match application.ticket.map(|(known, _)| ticket.wrapping_sub(known).cast_signed()) {
                    Some(step) if (-RENEWALS_MAX..=0).contains(&step) => return Ok(()),
                    None | Some(1..=RENEWALS_MAX) => {}
                    // The first ticket may have won it the session, and its will may have been published since.
                    Some(_) if application.terms.will.is_some() => {
                        probe::reached("devices: a connection may have had its session already");
                        let reason = "its session's home has lost track of it; connect again";
                        return Err(End::CutShort(Refusal::new(Code::ServerBusy, reason)));
                    }
                    Some(_) => {}
                }
                application.ticket = Some((ticket, application.age.at(cx.lane.driver_time())));
                self.apply(cx);
            }
            (EdgeNews::Connected { birth, epoch, topics }, Phase::Applying(application)) => {
                self.phase = Phase::Resuming(Box::new(application.connack(birth < epoch)));
                self.resume((birth, epoch), topics, cx);
            }
            (EdgeNews::ConnectedInDoubt { birth, epoch, topics, history }, Phase::Applying(_)) => {
                self.links.me.doubted_home = Some(history);
                return self.on_news(EdgeNews::Connected { birth, epoch, topics }, cx);
            }
            (EdgeNews::Admitted { guest, slot }, _) => {
                self.on_admitted((GuestNumber(guest), Slot(slot)), false, cx)
            }
            (EdgeNews::AdmittedToRead { guest, slot }, _) => {
                self.on_admitted((GuestNumber(guest), Slot(slot)), true, cx)
            }
            (EdgeNews::FromTopic(number, news), _) => {
                self.on_topic_news(LinkNumber(number.into()), news, cx)?
            }
            (EdgeNews::ToLink(number, news), _) => self.on_topic_news(LinkNumber(number), news, cx)?,
            _ => {}
        }
        Ok(())
    }

    fn on_admitted(&mut self, admission: (GuestNumber, Slot), awaits_will: bool, cx: &mut Cx) {
        self.links.all.iter_mut().for_each(|link| link.on_admitted(admission, awaits_will));
        self.deliveries.release_orphans(&mut self.links, cx);
    }

    fn resume(
        &mut self,
        (birth, epoch): (u64, u64),
        topics: Vec<(TopicName, Option<Vec<Filter>>)>,
        cx: &mut Cx,
    ) {
        self.links.me.birth = birth;
        self.links.me.epoch = epoch;
        self.retry.end();
        for (topic, copy) in topics.into_iter().filter(|_| birth < epoch) {
            let awaits_right = !may_consume(self.links.pass.as_deref(), &topic);
            let link = self.links.add(topic, Stage::Resuming, cx);
            link.awaits_right = awaits_right;
            link.has_had_filters = copy.is_some();
            link.expected = copy.unwrap_or_default();
        }
        self.pending = Some(Box::new(Pending::Restoration));
        self.links.join_common_topic(cx);
    }

    fn on_topic_news(&mut self, number: LinkNumber, news: TopicNews, cx: &mut Cx) -> Result<(), End> {
        let links = &mut self.links;
        let Some(index) = links.indexes().find(|&index| links[index].number == number) else { return Ok(()) };
        let link = &mut links.all[usize::from(index.0)];
        if matches!(news, TopicNews::Joined { .. } | TopicNews::JoinedWithProofs { .. } | TopicNews::Absent) {
            self.hold.vouch(cx.lane.now().time);
        }
        let is_restoring = matches!(self.pending.as_deref(), Some(Pending::Restoration))
            && link.stage() == Stage::Joining
            && link.is_changing()
            && link.guest.is_none();
        let news = match news {
            TopicNews::Unknown(_) if is_restoring && link.is_drained() => {
                TopicNews::Refused(Objection::Unfit("no topic can be made without etcd".into()))
            }
            TopicNews::Joined { guest, held, filters, must_listen } => {
                let held = held.into_iter().map(|id| (id, None)).collect();
                TopicNews::JoinedWithProofs { guest, held, filters, must_listen }
            }
            news => news,
        };
        match (news, link.stage()) {
            (TopicNews::Stored(stored), _) => self.publishing.on_stored(index, stored, links, cx),
            // One that is not open has no device to keep, and must not put its will off.
            (TopicNews::Queued, _) if matches!(self.phase, Phase::Open) => {
                link.queued_at = cx.lane.now().time
            }
            (TopicNews::Unknown(0), Stage::Joining) => link.stand_aside(cx.lane.now().time),
            (TopicNews::Missing(arrived), _) => link.on_missing(arrived),
            (TopicNews::Released(releases), _) => self.publishing.on_released(index, releases, links, cx),
            // A topic that cannot be made again must not lock its devices out.
            (TopicNews::Refused(Objection::OverLimit(reason) | Objection::Unfit(reason)), Stage::Joining)
                if is_restoring =>
            {
                if matches!(self.phase, Phase::Resuming(_)) {
                    tracing::warn!(session = %links.me.session.name, topic = %link.topic, "a session's filters cannot be put back yet: {reason}");
                }
                if let Some(subscriber) = &mut link.subscriber {
                    subscriber.change = None;
                    subscriber.changing.end();
                }
                link.enter(Stage::Absent);
            }
            (TopicNews::Refused(Objection::OverLimit(_) | Objection::Unfit(_)), Stage::Absent) => {}
            (TopicNews::Refused(Objection::OverLimit(_)), _) if link.may_make_room(cx.lane.now().time) => {}
            (TopicNews::Refused(objection @ Objection::OverLimit(_)), _) => {
                self.give_up(objection.into(), cx.lane.now().time)?
            }
            (TopicNews::Refused(objection), _) => return Err(End::CutShort(objection.into())),
            (TopicNews::Departed, Stage::Vacating) => link.enter(Stage::Joining),
            (TopicNews::Absent, Stage::Resuming) => {
                link.enter(Stage::Absent);
                link.restore_filters();
            }
            (TopicNews::JoinedWithProofs { guest, held, filters, must_listen }, Stage::Resuming) => {
                link.enter(Stage::Joined(GuestNumber(guest)));
                let uncopied =
                    filters.iter().filter(|filter| links.me.is_kept && !link.expected.contains(filter));
                let uncopied: Vec<_> = uncopied.cloned().collect();
                link.expected.retain(|copy| filters.iter().all(|filter| filter.text != copy.text));
                link.expected.extend(uncopied);
                link.expected.shrink_to_fit();
                link.restore_filters();
                self.publishing.inherit(index, held, links);
                if must_listen {
                    self.resume_deliveries(index, filters, cx);
                }
            }
            (TopicNews::JoinedWithProofs { guest, .. }, Stage::Joining) => {
                let has_filters = link.subscriber.as_ref().is_some_and(|own| !own.filters.is_empty());
                if has_filters && link.guest != Some(GuestNumber(guest)) {
                    let reason = format!("{} has been deleted, with its subscriptions", link.topic);
                    return Err(End::CutShort(Refusal::new(Code::AdministrativeAction, reason)));
                }
                link.enter(Stage::Joined(GuestNumber(guest)));
            }
            // To join again could make a deleted topic anew, for a session that has left it.
            (TopicNews::Unknown(unknown), Stage::Admitted(guest, _))
                if unknown == guest.0 && link.wants_nothing() =>
            {
                link.enter(Stage::Absent);
                link.guest = None;
                self.end_run(index, cx);
                self.deliveries.release_orphans(&mut self.links, cx);
            }
            (TopicNews::Unknown(unknown), Stage::Admitted(guest, _)) if unknown == guest.0 => {
                probe::reached("devices: a connection joins a topic again");
                link.enter(Stage::Joining);
                if link.run().is_some() {
                    self.restart_run(index, cx);
                }
            }
            (TopicNews::Changed(serial, refused), _) => {
                if subscribing::on_changed(index, serial, refused.is_none(), cx.lane.now().time, links)
                    && let Some((reason, pending)) = refused.zip(self.pending.as_mut())
                {
                    pending.on_refused(index, &reason, links);
                }
            }
            (TopicNews::Parcels { run: number, key, segment }, Stage::Admitted(..)) => {
                let Some(run) = link.run().filter(|run| run.number == number) else { return Ok(()) };
                run.note_life(cx.lane.now().time);
                if *run.key.get_or_insert(key) != key {
                    self.restart_run(index, cx);
                    return Ok(());
                }
                for parcel in run.stream.take(segment) {
                    self.deliveries.on_parcel(index, parcel, links, cx);
                }
            }
            (TopicNews::AcksSaved { guest, entries }, _) if link.guest == Some(GuestNumber(guest)) => {
                link.subscriber.iter_mut().for_each(|own| own.acks.on_saved(&entries))
            }
            (TopicNews::RunEnded(key), _) if link.run().is_some_and(|run| run.key == Some(key)) => {
                self.restart_run(index, cx)
            }
            _ => {}
        }
        if self.links[index].has_finished_run() {
            self.links[index].tell(GuestAsk::Leave, &self.links.me, cx.lane);
            self.end_run(index, cx);
        }
        Ok(())
    }

    fn resume_deliveries(&mut self, index: LinkIndex, filters: Vec<Filter>, cx: &mut Cx) {
        // The device cannot be told that its messages wait for the right, but the operator can.
        _ = self.links.check(&self.links[index].topic, Right::Consume, cx);
        let subscriber = self.links[index].as_subscriber();
        subscriber.filters = filters.into_iter().map(|filter| filter.text).collect();
        subscriber.is_resumed = true;
        let bytes = subscriber.bytes();
        self.links.kept.set(self.links.kept.amount() + bytes);
    }

    fn end_run(&mut self, index: LinkIndex, cx: &mut Cx) {
        self.deliveries.drop_unsent(index, &cx.lane.delivery_account(&self.links.me.session.namespace));
        self.deliveries.start_afresh(self.links.origin(index), &mut self.links);
        self.links[index].end_run();
    }

    pub(super) fn restart_run(&mut self, index: LinkIndex, cx: &mut Cx) {
        probe::reached("devices: a run of deliveries is begun again");
        self.deliveries.drop_unsent(index, &cx.lane.delivery_account(&self.links.me.session.namespace));
        self.links[index].begin_run(cx.lane);
    }
}
