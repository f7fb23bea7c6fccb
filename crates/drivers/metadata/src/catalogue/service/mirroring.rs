//! Keeping this broker's [`Mirror`] up to date, and asking another broker's.

use std::convert::Infallible;
use std::time::Duration;

use ledger::Revision;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use records::catalogue::{Answer, Question};
use records::{Schema, SchemaVersion, namespace_of};
use tokio::sync::watch;

use crate::catalogue::mirror::Mirror;
use crate::etcd::AsOf;
use crate::kv::{Op, Store, Txn};
use crate::{Client, Error, key};

const RETRY: Duration = Duration::from_millis(100);
/// A broker that takes longer is passed over, and the lane asks the next.
const PEER_PATIENCE: Duration = Duration::from_secs(1);

/// A handle on the mirror. A store that is in this process is never away, and has none.
#[derive(Clone)]
pub struct Mirroring(watch::Receiver<State>);

#[derive(Default)]
struct State {
    mirror: Option<Mirror>,
    /// False while the mirror's revisions may be those of another history. It still answers, until a new one is whole.
    is_followed: bool,
}

impl Mirroring {
    pub fn start(client: &Client) -> Self {
        let (sender, receiver) = watch::channel(State::default());
        if client.is_copied() {
            tokio::spawn(keep(client.clone(), sender));
        }
        Self(receiver)
    }

    /// What `read` finds in the mirror, once there is one.
    pub fn read<T>(&self, read: impl FnOnce(&Mirror) -> Option<T>) -> Option<T> {
        self.0.borrow().mirror.as_ref().and_then(read)
    }

    /// Returns once the mirror has the write at this revision, or at once if none is kept.
    pub async fn cover(&self, revision: Revision) {
        let has_heard = |state: &State| {
            state.is_followed && state.mirror.as_ref().is_some_and(|it| it.has_heard(revision))
        };
        let _ = self.0.clone().wait_for(has_heard).await;
    }
}

async fn keep(client: Client, state: watch::Sender<State>) {
    loop {
        let Err(error) = load_and_follow(&client, &state).await;
        if state.send_if_modified(|state| std::mem::take(&mut state.is_followed)) {
            tracing::info!(%error, "the copy of the schemas starts afresh");
        }
        client.report(&error);
        tokio::time::sleep(RETRY).await;
    }
}

async fn load_and_follow(client: &Client, state: &watch::Sender<State>) -> Result<Infallible, Error> {
    let began = client.tail().await?.roll_call();
    // A read of the catalogue waits for the end of a roll call, until which the catalogue may be half replaced.
    client.transact(Txn::of([Op::Get(key::CATALOGUE_TOUCHED.into())])).await?;
    let tail = client.tail().await?;
    let mirror = Mirror::load(&AsOf { client, revision: tail.position() }, tail.position()).await?;
    if tail.roll_call() != began || client.tail().await?.roll_call() != began {
        return Err(Error::Unknown("it has restarted meanwhile".into()));
    }
    state.send_replace(State { mirror: Some(mirror), is_followed: true });
    let advance = |reached, events: Vec<_>| {
        state.send_modify(|state| state.mirror.as_mut().expect("it is loaded").advance(reached, &events));
        Ok(())
    };
    tail.follow_within_roll_call(Mirror::WATCHED, advance).await
}

/// Asks the broker that a question names. Whatever goes wrong counts as no answer.
pub async fn ask_peer(question: &Question) -> Option<Answer> {
    let Question::MirroredSchema { topic, version, peer: Some(peer) } = question else { return None };
    let namespace = namespace_of(topic);
    let name = utf8_percent_encode(topic.get(namespace.len() + 1..)?, NON_ALPHANUMERIC);
    let version = version.map_or(String::new(), |version| format!("&version={version}"));
    let url = format!("http://{peer}/admin/v2/namespaces/{namespace}/mirroredSchema?topic={name}{version}");
    let body = transport::call::get(&url, PEER_PATIENCE).await.ok()?;
    let (version, schema): (SchemaVersion, Schema) = transport::json::decode(body).ok()?;
    Some(Answer::Schema(version, schema))
}
