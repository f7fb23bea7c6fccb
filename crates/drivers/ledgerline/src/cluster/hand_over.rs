//! `ledgerline cluster hand-over`: stops a cluster for good, once its bucket has all that any client was ever told.
//!
//! The command only asks, in etcd. The brokers hang up on their clients and upload, and their keeper says when that is done.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ledger::{Revision, Versioned};
use metadata::Client;
use metadata::backup::site::{self, Site};

use super::restore::shown;
use crate::maintenance::Access;
use crate::waiting::Waiting;

const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Do it. Without this, only say what would be done.
    #[arg(long)]
    yes: bool,
    /// Serve clients again, if the hand-over has not ended yet.
    #[arg(long)]
    cancel: bool,
}

pub fn run(args: &Args) -> Result<()> {
    args.access
        .run(async |etcd| if args.cancel { cancel(&etcd).await } else { hand_over(&etcd, args.yes).await })
}

async fn hand_over(etcd: &Client, is_agreed: bool) -> Result<()> {
    if site::read(etcd).await?.is_none() {
        let brokers = metadata::cluster::brokers(etcd).await?;
        ensure!(!brokers.is_empty(), "no broker is running, and only they can upload; start them");
        for (name, record) in &brokers {
            ensure!(
                broker::backs_up(record).await,
                "{name} has no `bucket`, or does not answer on its HTTP port"
            );
        }
        // What the disks still have is read back, and mended, once the brokers have hung up.
        let examining = broker::examine_bucket(brokers.values().next().expect("there is one"));
        match Waiting::during("the bucket is being examined", examining).await {
            Ok(findings) if findings.is_empty() => {}
            Ok(findings) => println!("The history that only the bucket has was examined.\n{findings}"),
            Err(finding) => bail!(
                "the bucket cannot be shown to have everything: {finding}. Nothing was changed. If objects are lost, put them \
                 back, or see `ledgerline cluster accept-loss --bucket URL`"
            ),
        }
        println!(
            "A hand-over hangs up on every client, uploads all to the bucket, and stops the brokers for good."
        );
        ensure!(is_agreed, "nothing was changed; run this again with --yes");
        site::replace(etcd, Revision::ABSENT, Some(Site::HandingOver)).await?;
    }
    let mut waiting = Waiting::begin();
    loop {
        // This is read first, since a broker writes the site's record just before it stops.
        let have_stopped = metadata::cluster::brokers(etcd).await.is_ok_and(|all| all.is_empty());
        // The hand-over goes on through a restart of etcd, and so does this.
        let site = match site::read(etcd).await {
            Err(fatal @ metadata::Error::Fatal(_)) => bail!(fatal),
            Err(_) => Some(Site::HandingOver),
            Ok(site) => site.map(|site| site.value),
        };
        match site {
            None => bail!("the hand-over has been cancelled"),
            Some(Site::HandingOver) => {
                waiting.report(|| "the brokers are uploading; --cancel would serve clients again")
            }
            Some(Site::Marking(_)) if have_stopped => bail!(
                "the brokers have died before they could mark the hand-over in the bucket, so a restore would abort \
                 open transactions. Start one of them, and run this again"
            ),
            Some(Site::Marking(_)) => {
                waiting.report(|| "the brokers are marking the hand-over in the bucket")
            }
            Some(Site::HandedOver(last)) if have_stopped => {
                println!(
                    "Cluster {} is handed over. Nothing came after its restore point of {}, and all that the disks had has been read back from the bucket.",
                    etcd.settings().id,
                    shown(last)
                );
                println!("Go on at the other site with `ledgerline cluster restore --promote`.");
                return Ok(());
            }
            Some(Site::HandedOver(_)) => waiting.report(|| "the brokers are stopping"),
            Some(other) => bail!(other),
        }
        tokio::time::sleep(POLL).await;
    }
}

async fn cancel(etcd: &Client) -> Result<()> {
    while let Some(Versioned { revision, value }) = site::read(etcd).await? {
        ensure!(value == Site::HandingOver, value);
        site::replace(etcd, revision, None).await?;
    }
    println!("No hand-over is under way now.");
    Ok(())
}
