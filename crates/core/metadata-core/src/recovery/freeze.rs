//! Nobody reads or changes the catalogue from a cold start of the store until its roll call is over.
//!
//! Until then it may be an old one, which a storage node is about to [replace](crate::reinstate). An answer from it
//! could be wrong, and a change of it would be lost.

use std::sync::Mutex;

use ledger::Versioned;
use ledger::roll_call::RollCall;
use probe::Bug;

use crate::kv::{Op, Outcome, Store, Txn};
use crate::{Error, copy, key, roll_call};

/// One client's way to the catalogue.
#[derive(Debug, Default)]
pub struct CatalogueFreeze {
    /// The roll call that it last saw to be over. Its writes apply only while that record stands.
    ended: Mutex<Option<Versioned<RollCall>>>,
}

impl CatalogueFreeze {
    /// Whether the transaction must go through [`Self::transact`].
    pub fn covers(txn: &Txn) -> bool {
        txn.ops().any(|op| copy::is_kept(op.key()))
    }

    /// Runs a transaction on the catalogue. While it cannot be answered, `pause` waits a moment, and says whether to go
    /// on. A write never waits before it is sent, since its author may give it up meanwhile.
    pub async fn transact<Pause: Future<Output = bool>>(
        &self,
        store: &impl Store,
        txn: Txn,
        pause: impl Fn() -> Pause,
    ) -> Result<Outcome, Error> {
        if probe::planted(Bug::CatalogueDuringRollCall) {
            return store.transact(txn).await;
        }
        if txn.writes() { self.write(store, txn, pause).await } else { self.read(store, txn, pause).await }
    }

    async fn read<Pause: Future<Output = bool>>(
        &self,
        store: &impl Store,
        txn: Txn,
        pause: impl Fn() -> Pause,
    ) -> Result<Outcome, Error> {
        loop {
            let (outcome, seen) = with_roll_call(store, txn.clone()).await?;
            match seen.ended() {
                Ok(call) => {
                    self.remember(Some(call));
                    return Ok(outcome);
                }
                Err(_) if pause().await => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn write<Pause: Future<Output = bool>>(
        &self,
        store: &impl Store,
        txn: Txn,
        pause: impl Fn() -> Pause,
    ) -> Result<Outcome, Error> {
        let known = self.ended.lock().expect("a panic ends the process").clone();
        let mut call = match known {
            Some(call) => call,
            None => with_roll_call(store, Txn::default()).await?.1.ended()?,
        };
        loop {
            let guarded = txn.clone().unchanged(key::ROLL_CALL.into(), call.revision, &call.value);
            let (outcome, mut seen) = with_roll_call(store, guarded).await?;
            if seen.call.as_ref() != Some(&call) {
                // It has not applied, so it can be sent again.
                self.remember(None);
                call = seen.ended()?;
                continue;
            }
            // After an ordinary election this takes a moment. After a cold start, another roll call has begun by then.
            while !seen.is_vouched && pause().await {
                (_, seen) = with_roll_call(store, Txn::default()).await?;
            }
            if seen.ended()?.value.id != call.value.id {
                return Err(Error::Unknown("etcd has restarted meanwhile".into()));
            }
            self.remember(Some(call));
            return Ok(outcome);
        }
    }

    fn remember(&self, call: Option<Versioned<RollCall>>) {
        *self.ended.lock().expect("a panic ends the process") = call;
    }
}

/// The roll call as a transaction found it.
struct Seen {
    call: Option<Versioned<RollCall>>,
    is_vouched: bool,
}

impl Seen {
    fn ended(self) -> Result<Versioned<RollCall>, Error> {
        if !self.is_vouched {
            return Err(roll_call::unvouched());
        }
        self.call.filter(|call| call.value.is_over).ok_or_else(|| {
            let reason = "it has restarted, and waits for storage nodes to compare their disks with it; see \
                          `ledgerline cluster status`";
            Error::Unknown(reason.into())
        })
    }
}

async fn with_roll_call(store: &impl Store, mut txn: Txn) -> Result<(Outcome, Seen), Error> {
    let reads: [Op; 2] = roll_call::reads();
    if !txn.guards.is_empty() {
        txn.otherwise.extend(reads.clone());
    }
    txn.then.extend(reads);
    let mut outcome = store.transact(txn).await?;
    let own = outcome.reads.len() - 2;
    let seen = Seen { call: outcome.record(own + 1)?, is_vouched: roll_call::is_vouched(&outcome, own)? };
    outcome.reads.truncate(own);
    Ok((outcome, seen))
}
