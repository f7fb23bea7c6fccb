//! A storage node's part in the limits' lease.

use control::lease::{Premise, Question, Word};
use ledger::meta::LimitsVersion;
use ledger::{Revision, Time};

use super::Storage;
use crate::env::Env;

#[derive(Default)]
pub struct LimitsKeeper {
    word: Word,
    /// What it has heard, and may save from this time on.
    waiting: Option<(LimitsVersion, Time)>,
    noted: Option<LimitsVersion>,
}

impl Storage {
    pub fn give_word(&mut self, env: &Env, question: &Question) -> bool {
        let Some(process) = &mut self.process else { return false };
        let replica = process.node.replica();
        let holds = |premise: Premise| premise.holds_for(replica);
        process.limits.word.give(question, holds, self.clock.read(env.now()).time)
    }

    /// Returns the version that it has saved, if the store is to be told. `ask` asks the store for the latest.
    pub fn keep_limits(
        &mut self,
        env: &Env,
        ask: impl FnOnce() -> Option<LimitsVersion>,
    ) -> Option<LimitsVersion> {
        let (keeper, now) = (&mut self.process.as_mut()?.limits, self.clock.read(env.now()).time);
        if keeper.waiting.is_none() {
            let version = ask().filter(|&version| keeper.noted != Some(version))?;
            keeper.waiting = Some((version, keeper.word.hear(version, self.limits_saved, now)));
        }
        let (version, _) = keeper.waiting.take_if(|(_, until)| *until <= now)?;
        (self.limits_saved, keeper.noted) = (Some(version), Some(version));
        (version.changed != Revision::ABSENT).then_some(version)
    }
}
