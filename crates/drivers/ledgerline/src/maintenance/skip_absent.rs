//! `ledgerline cluster skip-absent`: goes on without the storage nodes that a roll call, a new node or a change of racks waits for.

use anyhow::{Result, bail, ensure};
use ledger::roll_call::Roll;
use metadata::roll_call;

use super::{Access, listed};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Do it. Without this, only say who is absent, and what it risks.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: &Args) -> Result<()> {
    args.access.run(async |etcd| {
        let roll = roll_call::read(&etcd).await?;
        let Some(risk) = risk(&roll) else {
            println!("Nothing waits for absent storage nodes.");
            return Ok(());
        };
        println!("{risk}");
        ensure!(
            !roll.is_unanswered(),
            "nothing was changed, since no storage node has answered. Start some first, or if all are gone for \
             good, see `ledgerline storage forget`. If they are running on their own disks, they use another etcd, \
             and this one is a copy, which must never share their cluster"
        );
        if !args.yes {
            bail!("nothing was changed; if those nodes cannot be brought back, run this again with --yes");
        }
        ensure!(roll_call::skip_absent(&etcd.despite_freeze(), &roll).await?, "the roll call has moved on; run this again");
        println!(
            "The cluster no longer waits for them, but a shard that had a seat on one may. Declare the nodes that \
             are gone for good with `ledgerline storage forget`."
        );
        Ok(())
    })
}

/// What waits for which nodes, and what it risks to go on without them. `None` if nothing waits.
fn risk(roll: &Roll) -> Option<String> {
    if !roll.call.is_over {
        return roll.may_miss_a_restore().then(|| {
            format!(
                "etcd has restarted, and these storage nodes have not compared their disks with it: {}.\n\
                 If etcd came back with all its data, going on without them is harmless. If it was restored from a \
                 backup, or recovered with `--recover`, they may be the only ones that know of what it has lost. \
                 Topics would then be served WITHOUT SOME ACKNOWLEDGED MESSAGES, until one of these nodes returns \
                 and stops their shards. Changes of topics, policies, schemas and rights would be missing until then, \
                 and for good where they clash with later ones. No message ID will be used twice.",
                listed(roll.absent())
            )
        });
    }
    unwitnessed(roll).map(|nodes| {
        format!(
            "These {nodes}.\n\
             Going on is harmless, unless etcd is later restored from a backup that is older than this moment. A \
             roll call might then not wait for them, and topics might be served WITHOUT SOME ACKNOWLEDGED MESSAGES. \
             So take a new backup afterwards."
        )
    })
}

/// Names the nodes that wait for witnesses, if any do.
fn unwitnessed(roll: &Roll) -> Option<String> {
    let joiners: Vec<_> = roll.joiners().map(|(name, _)| name).collect();
    let pledged: Vec<_> = roll.outdated_pledges().map(|(name, _)| name).collect();
    let (what, names) = if joiners.is_empty() {
        ("storage nodes still count in their former racks", pledged)
    } else {
        ("new storage nodes get no seats", joiners)
    };
    (!names.is_empty())
        .then(|| format!("{what}, because too few of the others are running to note them: {}", listed(names)))
}

/// What `cluster status` says of a roll call or a join that is waiting, if one is.
pub fn waiting(access: &Access) -> Result<Option<String>> {
    let mut advice = None;
    access.run(async |etcd| {
        let roll = roll_call::read(&etcd).await?;
        advice = match roll.absent()[..] {
            [] => unwitnessed(&roll)
                .map(|nodes| format!("{nodes}; start the others, or see `ledgerline cluster skip-absent`")),
            ref absent => Some(ledger::roll_call::advice(absent)),
        };
        Ok(())
    })?;
    Ok(advice)
}
