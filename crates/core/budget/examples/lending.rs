//! Compares ways to share a lane's memory between consumers' prefetch and new demand. `journal/one-rule.md` has the
//! results: `cargo run -p budget --example lending`.
//!
//! Every namespace has 20 MiB of topics and clients, and 3,750 subscriptions whose consumers each ask for 1,000
//! entries. Then a healthy consumer of the first namespace asks for as many, and that namespace wants to grow.

use budget::{Account, Budget, Charge};

const MIB: usize = 1 << 20;
const ENTRY: usize = 64;
const PREFETCH: usize = 1000 * ENTRY;
const WINDOW: usize = 128 * ENTRY;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Design {
    /// Prefetch stops where refusals begin.
    OneBudget,
    /// Prefetch stops earlier, once its namespace holds as much as is free.
    OneBudgetTwoMarks,
    /// Prefetch has a budget of its own, and whoever asks first gets it.
    TwoBudgets,
    /// The same, but a subscription may hold only as much as its namespace has room for.
    UpToTheRoom,
    /// The same, but only a part of the room, which shrinks with it.
    PartOfTheRoom,
    /// What ships: the same, and every consumer is owed a window.
    PartAndWindow,
}

impl Design {
    /// Lends a subscription as much as it may have.
    fn fill(self, loans: &mut Charge) {
        let may_grow = |account: &Account, held: usize| match self {
            Self::OneBudget | Self::TwoBudgets => account.admits(ENTRY),
            // With a share of three times what is free, this says that it holds less than is free.
            Self::OneBudgetTwoMarks => account.held() < 2 * account.room(),
            Self::UpToTheRoom => held < account.room(),
            Self::PartOfTheRoom => held < account.part_of_room(0),
            Self::PartAndWindow => {
                held < account.part_of_room(0)
                    || held < if account.is_overdrawn() { WINDOW / 16 } else { WINDOW }
            }
        };
        while loans.amount() < PREFETCH && may_grow(loans.account(), loans.amount()) {
            loans.set(loans.amount() + ENTRY);
        }
    }
}

fn main() {
    use Design::*;
    println!(
        "| Load | Design | A healthy consumer's entries | The least that any holds | Room for new demand, MiB |"
    );
    println!("|---|---|--:|--:|--:|");
    for (load, namespaces, rounds) in [("Behind", 1, 100), ("Hung", 1, 0), ("Behind", 4, 100), ("Hung", 4, 0)]
    {
        for design in [OneBudget, OneBudgetTwoMarks, TwoBudgets, UpToTheRoom, PartOfTheRoom, PartAndWindow] {
            // These are small enough for one namespace to fill even their sum.
            let mut fixed = Budget::<usize>::new(if design < TwoBudgets { 320 * MIB } else { 192 * MIB });
            let mut elastic = Budget::<usize>::new(128 * MIB);
            let state: Vec<_> = (0..namespaces).map(|name| fixed.account(&name).charge(20 * MIB)).collect();
            let lender = if design < TwoBudgets { &mut fixed } else { &mut elastic };
            let mut loans: Vec<_> =
                (0..namespaces * 3750).map(|n| lender.account(&(n / 3750)).charge(0)).collect();
            loans.iter_mut().for_each(|loans| design.fill(loans));
            for _ in 0..rounds {
                for loans in &mut loans {
                    loans.set(loans.amount().saturating_sub(20 * ENTRY));
                    design.fill(loans);
                }
            }
            let mut healthy = lender.account(&0).charge(0);
            design.fill(&mut healthy);
            let least = loans.iter().map(Charge::amount).min().unwrap_or(0) / ENTRY;
            let (healthy, room) = (healthy.amount() / ENTRY, state[0].account().room() / MIB);
            println!("| {load} in {namespaces} | {design:?} | {healthy} | {least} | {room} |");
        }
    }
}
