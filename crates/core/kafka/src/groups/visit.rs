//! What all the calls about one group have in common: finding its home here, the right to use it, and waiting for its
//! changes to be durable. A call that began under one tenure of its home fails under any other.

use std::collections::BTreeMap;
use std::task::{Poll, ready};
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use ledger::{GenerationId, Time};
use records::TopicName;
use security::Right;
use smol_str::{SmolStr, format_smolstr};
use topics::groups::Serial;
use topics::stored::{Commit, GroupPartition, GroupRecord};
use topics::{Address, GroupStore, StoredGroup};

use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::frame::Head;
use crate::homes::{Group, Homes, NOBODY_YET, home_of};
use crate::mailbox::HOME;
use crate::session::Session;

/// For how long a call waits for its home to be taken over, and how often it looks.
const HOME_WAIT: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(5));
/// For how long it waits for storage, or for the owners of topics. Clients wait half a minute.
pub const PATIENCE: Duration = Duration::from_secs(20);
const NAME_BYTES_MAX: usize = 512;

/// A call about one group.
pub trait Errand: Send {
    /// What it comes to, unless it fails as a whole.
    type Outcome;

    /// The group's name.
    fn group(&self) -> &str;

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<Self::Outcome, Code>>;
}

/// An errand that is a whole request.
pub trait Answers: Errand {
    /// Whether the connection is closed in place of an answer with this code.
    fn hangs_up_at(_: Code, _: &Session) -> bool {
        false
    }

    fn answer(&self, head: Head, outcome: Result<Self::Outcome, Code>) -> Vec<u8>;
}

/// What an errand may use, once its group's home is known to be here.
pub struct AtHome<'a, 'b> {
    pub key: &'a SmolStr,
    pub tenure: GenerationId,
    pub session: &'a mut Session,
    pub homes: &'a mut Homes,
    pub cx: &'a mut Cx<'b>,
    home: &'a TopicName,
    confirmation: &'a mut Option<(u64, Option<Time>)>,
}

impl AtHome<'_, '_> {
    /// The group, which is made if it is new.
    pub fn group(&mut self) -> &mut Group {
        let subject = if self.is_admins() { NOBODY_YET } else { self.session.login.subject() };
        self.homes.group_for(self.key, subject, self.cx)
    }

    /// Whether the caller may be an admin that acts for another subject.
    pub fn is_admins(&self) -> bool {
        !self.session.login.subject().is_empty() && self.session.login.may_somewhere(&[Right::Admin])
    }

    /// Makes the caller the group's owner, if it has none yet.
    pub fn adopt(&mut self) {
        let group = self.homes.group(self.key).map(|group| &mut group.membership);
        if let Some(membership) = group.filter(|it| it.group().subject == NOBODY_YET) {
            membership.set_subject(self.session.login.subject());
        }
    }

    /// Whether it has a member or an offset. One that has only holds to end has been deleted.
    pub fn exists(&mut self) -> bool {
        self.homes.group(self.key).is_some_and(|group| !group.membership.group().members.is_empty())
            || self.commits(|commits| !commits.is_empty())
    }

    /// Has the call polled again when the group changes.
    pub fn await_change<T>(&mut self) -> Poll<T> {
        let client = self.session.client;
        self.group().waiting.insert(client);
        // A member whose call waits is not silent.
        self.cx.wake_after(Duration::from_secs(1));
        Poll::Pending
    }

    /// Looks at the group's records, of which the latest may not be durable yet.
    pub fn stored<T>(&mut self, look: impl FnOnce(&StoredGroup) -> T) -> T {
        let key = self.key;
        look(self.store().groups().get(key).unwrap_or(&StoredGroup::default()))
    }

    /// The same for its offsets.
    pub fn commits<T>(&mut self, look: impl FnOnce(&BTreeMap<GroupPartition, Commit>) -> T) -> T {
        self.stored(|group| look(group.commits()))
    }

    pub fn change(&mut self, record: GroupRecord) {
        let (key, subject) = (self.key, self.group().membership.group().subject.clone());
        let mut store = self.store();
        if !store.groups().contains_key(key) {
            store.change(
                key,
                GroupRecord::Settled(topics::stored::SavedGroup { subject, ..Default::default() }),
            );
        }
        store.change(key, record);
    }

    /// A serial above all earlier ones.
    pub fn next_serial(&mut self) -> Serial {
        Serial(self.tenure, self.homes.next_count())
    }

    /// Ready once all that had changed at its first call is durable, and a barrier begun then has passed.
    pub fn confirm(&mut self) -> Poll<Result<(), Code>> {
        if self.confirmation.is_none() {
            self.homes.settle(self.key, self.cx);
            self.homes.derive_holds(self.cx);
            let (address, id) =
                (Address { client: self.session.client, attachment: HOME }, self.cx.fresh_id());
            let mut store = self.store();
            if store.is_swamped() {
                return Poll::Ready(Err(Code::CoordinatorNotAvailable));
            }
            store.confirm(address, id);
            *self.confirmation = Some((id, None));
        }
        let (id, deadline) = self.confirmation.as_mut().expect("it has just been asked for");
        match self.session.confirmations.get(id) {
            Some(true) => Poll::Ready(Ok(())),
            Some(false) => Poll::Ready(Err(Code::NotCoordinator)),
            None if self.cx.is_overdue(deadline, PATIENCE) => Poll::Ready(Err(Code::CoordinatorNotAvailable)),
            None => Poll::Pending,
        }
    }

    fn store(&mut self) -> GroupStore<'_> {
        self.cx.lane.group_store(self.home).expect("it has been entered")
    }
}

/// An errand on its way.
pub struct Visit<E> {
    pub errand: E,
    tenure: Option<GenerationId>,
    home_deadline: Option<Time>,
    /// The number under which its changes will be confirmed, and until when it waits for that.
    confirmation: Option<(u64, Option<Time>)>,
}

impl<E: Errand> Visit<E> {
    pub fn new(errand: E) -> Self {
        Self { errand, tenure: None, home_deadline: None, confirmation: None }
    }

    pub fn poll(
        &mut self,
        session: &mut Session,
        homes: &mut Homes,
        cx: &mut Cx,
    ) -> Poll<Result<E::Outcome, Code>> {
        let key = &key_of(self.errand.group(), session)?;
        let home = &home_of(key);
        let tenure = match homes.enter(home, cx)? {
            Poll::Ready(tenure) if *self.tenure.get_or_insert(tenure) == tenure => tenure,
            Poll::Pending
                if self.tenure.is_none() && !cx.is_overdue(&mut self.home_deadline, HOME_WAIT.0) =>
            {
                cx.wake_after(HOME_WAIT.1);
                return Poll::Pending;
            }
            Poll::Ready(_) | Poll::Pending => return Poll::Ready(Err(Code::NotCoordinator)),
        };
        if homes.group(key).is_some_and(|group| !may_use(key, group, session, cx)) {
            let reason = format!("the group {key} belongs to another subject");
            cx.sockets.log_forbidden(session.client, session.login.subject(), &reason);
            return Poll::Ready(Err(Code::GroupAuthorizationFailed));
        }
        let at = &mut AtHome { key, tenure, session, homes, cx, home, confirmation: &mut self.confirmation };
        let outcome = self.errand.poll(at);
        homes.settle(key, cx);
        outcome
    }
}

impl<E: Answers + 'static> Visit<E> {
    pub fn boxed(head: Head, errand: E) -> Box<dyn Call> {
        Box::new((head, Self::new(errand)))
    }
}

impl<E: Answers> Call for (Head, Visit<E>) {
    fn poll(&mut self, session: &mut Session, homes: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        let Poll::Ready(outcome) = self.1.poll(session, homes, cx) else { return None };
        Some(match outcome {
            Err(code) if E::hangs_up_at(code, session) => {
                Reply { frame: Vec::new(), farewell: Some(format!("it is to ask again, after {code}")) }
            }
            outcome => self.1.errand.answer(self.0, outcome).into(),
        })
    }
}

/// A request about several groups, which are visited one after the other.
pub struct Round<E: Errand, F> {
    /// The last comes first.
    left: Vec<Visit<E>>,
    done: Vec<(E, Result<E::Outcome, Code>)>,
    answer: F,
}

impl<E: Errand, F> Round<E, F> {
    pub fn new(errands: impl DoubleEndedIterator<Item = E>, answer: F) -> Self {
        Self { left: errands.rev().map(Visit::new).collect(), done: Vec::new(), answer }
    }

    fn advance(&mut self, session: &mut Session, homes: &mut Homes, cx: &mut Cx) -> Poll<()> {
        while let Some(visit) = self.left.last_mut() {
            let outcome = ready!(visit.poll(session, homes, cx));
            self.done.extend(self.left.pop().map(|visit| (visit.errand, outcome)));
        }
        Poll::Ready(())
    }
}

impl<E: Errand<Outcome: Send>, F: Fn(Vec<(E, Result<E::Outcome, Code>)>) -> Vec<u8> + Send> Call
    for Round<E, F>
{
    fn poll(&mut self, session: &mut Session, homes: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        self.advance(session, homes, cx)
            .is_ready()
            .then(|| (self.answer)(std::mem::take(&mut self.done)).into())
    }
}

/// The key of the group that a connection calls so, if it may use groups at all.
pub fn key_of(name: &str, session: &Session) -> Result<SmolStr, Code> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(Code::InvalidGroupId);
    }
    if !session.login.may_somewhere(&[Right::Consume, Right::Admin]) {
        return Err(Code::GroupAuthorizationFailed);
    }
    Ok(format_smolstr!("{}/{name}", session.login.namespace()))
}

/// A group belongs to the subject that has made it, and to the admins of its namespace. One from before the cluster had
/// tokens is anybody's. One that an admin has prepared is open to whoever may read all its topics.
pub fn may_use(key: &str, group: &Group, session: &Session, cx: &mut Cx) -> bool {
    let (owner, login) = (&group.membership.group().subject, &session.login);
    if owner != NOBODY_YET {
        return owner.is_empty() || owner == login.subject() || login.may_everywhere(&[Right::Admin]);
    }
    let store = cx.lane.group_store(&home_of(key)).expect("it has been entered");
    store.groups().get(key).is_none_or(|stored| {
        let released = stored.releases().values().map(|it| &it.topic);
        let mut topics = stored.commits().values().map(|it| &it.topic).chain(released);
        topics.all(|topic| login.may(topic, &[Right::Consume, Right::Admin]))
    })
}

/// Zero if there is no error.
pub fn code_of<T>(outcome: &Result<T, Code>) -> i16 {
    outcome.as_ref().err().map_or(0, Code::code)
}
