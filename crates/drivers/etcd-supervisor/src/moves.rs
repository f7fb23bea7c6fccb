//! Following a member that has moved to another address than the setting `members` names.
//!
//! After a cold start each member waits for all the others' reports. One that called only the address in its settings would
//! wait for good. So a member keeps on its disk the addresses that the others have entered in the roster. It calls a member
//! at whichever of the two answers under that name.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use metadata::Endpoints;
use metadata::roster::{self, Role};
use tokio::time::sleep;

use crate::state::State;
use crate::{origin, peers};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Keeps the file of moved members up to date while etcd serves.
pub async fn note(state: &State, local: &Endpoints) -> Infallible {
    let (_, set) = state.config.http_addresses().expect("the settings were checked at the start");
    loop {
        if let Ok(roster) = roster::read(local).await {
            let has_moved = |(role, name, address): &(Role, ledger::NodeName, _)| {
                *role == Role::Meta && set.iter().any(|(other, set)| other == name && set != address)
            };
            let moved = roster.into_iter().filter(has_moved).map(|(_, name, it)| (name.into(), it.into()));
            if let Err(error) = origin::note_moves(&state.config, &moved.collect()) {
                tracing::warn!("cannot note where the other members have moved: {error}");
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Keeps [`State::others`] at the addresses that answer.
pub async fn follow(state: &State) -> Infallible {
    let set = state.config.others().expect("the settings were checked at the start");
    loop {
        let moved = origin::moves(&state.config);
        for (name, set) in &set {
            let (moved, in_use) =
                (moved.get(name).map(|it| format!("http://{it}")), state.others()[name].clone());
            if moved.is_none() && in_use == *set {
                continue;
            }
            for url in moved.into_iter().chain([set.clone()]) {
                if !peers::reports(&BTreeMap::from([(name.clone(), url.clone())])).await.is_empty() {
                    if url != in_use {
                        tracing::info!("{name} answers at {url}, and the setting `members` has {set}");
                        state.call_at(name, url);
                    }
                    break;
                }
            }
        }
        sleep(LOOK_EVERY).await;
    }
}
