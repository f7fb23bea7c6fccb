//! Where a producer's attach calls on the [workarounds](crate::quirks) for its client, and acts on what those say.

use ledger::LedgerId;
use ledger::log::Log;
use smol_str::SmolStr;

use super::detach;
use crate::api::{Address, Events, ProducerOptions, Refusal, RefusalKind};
use crate::deduplication::NameId;
use crate::quirks::{AMBIGUOUS_BATCH, Patience, Presence};
use crate::shard::Shard;
use crate::shared::{Context, Producer, Shared};

/// A producer that asks to attach, and its topic.
#[derive(Clone, Copy)]
pub struct Applicant<'a> {
    pub address: Address,
    pub ledger: LedgerId,
    pub request: &'a ProducerOptions,
}

impl Applicant<'_> {
    /// Whether it is let in although its topic is at a limit.
    pub fn passes_limits(&self) -> bool {
        self.request.is_for_wills || self.request.only_asks
    }
}

/// What the workarounds have found out about a producer that they let in.
pub struct ProducerQuirks {
    patience: Patience,
}

impl ProducerQuirks {
    /// Refuses an attach after which the client would lose, double or reorder its sends. Call it after every other check,
    /// since it uses up what its connection and its name remember of the producer's last attachment.
    pub fn on_attach(
        shard: &mut Shard,
        Applicant { address, ledger, request }: Applicant,
        (text, subject): &(SmolStr, SmolStr),
        cx: &mut Context<impl Log, impl Events>,
    ) -> Result<Self, Refusal> {
        let (names, is_back) = (&mut shard.table[ledger].producers.names, request.reconnections > 0);
        let lost = cx.shared.connections.lost_producers(address.client);
        if is_back && lost.is_some_and(|lost| lost.may_have_stragglers(address.attachment)) {
            if names.note_return(text, subject, shard.receipts.name_before_pointer(ledger)) {
                cx.shared.connections.mute(address);
            }
            detach::hang_up(shard, address.client, cx);
            return Err(RefusalKind::TryAgain.because("attach this producer on a new connection"));
        }
        if names.take_failure_of_sends(text, subject) && is_back {
            return Err(RefusalKind::BacklogFailsProducers.because(AMBIGUOUS_BATCH));
        }
        match cx.shared.connections.take_patience(address, request.reconnections) {
            // Its next sends would be stored ahead of those that were dropped. After a refusal it waits for its answer.
            Patience::Lost => {
                Err(RefusalKind::TryAgain.because("this producer has sent before it was attached"))
            }
            patience => Ok(Self { patience }),
        }
    }

    /// Prepares the `name` that the producer now holds for its client's ways, and returns what its attachment keeps.
    pub fn on_admitted(
        self,
        shard: &mut Shard,
        Applicant { address, ledger, request }: Applicant,
        name: NameId,
        shared: &Shared,
    ) -> Producer {
        let (topic, client) = (&mut shard.table[ledger], shared.connections.client(address.client));
        if let Patience::Doubtful { stray } = self.patience {
            topic.producers.names.edit_quirks(name, |quirks| quirks.expect_early_sends(stray));
        }
        let rule = topic.producers.rule();
        topic.producers.names.begin_count(name, client.count_at_attach(&topic.name, request), rule);
        let lost = shared.connections.lost_producers(address.client);
        Producer {
            name,
            welcomed: false,
            only_asks: request.only_asks,
            reconnections: request.reconnections,
            is_returning: request.exclusive_epoch.is_some(),
            must_resume: request.reconnections > 0
                && lost.is_some_and(|lost| lost.must_resume(address.attachment)),
            has_unmixed_batches: request.has_unmixed_batches,
            presence: Presence::of(client, request.reconnections),
        }
    }
}
