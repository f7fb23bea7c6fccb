//! `ledgerline cluster retire`: takes a node that is gone for good off the roster.

use anyhow::{Result, bail, ensure};
use metadata::{cluster, roster};
use records::Role;

use super::{Access, Liveness, check_liveness_at, listed};

#[derive(clap::Args)]
pub struct Args {
    /// A broker, a gateway, or a member that etcd no longer has.
    #[arg(value_name = "NODE")]
    name: String,
    #[command(flatten)]
    access: Access,
}

pub fn run(Args { name, access }: &Args) -> Result<()> {
    access.run(async |etcd| {
        let roster = roster::read(&etcd).await?;
        let mut namesakes = Vec::new();
        for (role, _, address) in roster.iter().filter(|(_, entered, _)| entered == name) {
            let is_needed = *role == Role::Meta && etcd.member_names().await?.contains(name);
            namesakes.push((*role, is_needed, check_liveness_at(address).await == Liveness::Answers));
        }
        let Some(&(role, is_needed, is_running)) = namesakes.iter().min_by_key(|(_, needed, runs)| (runs, needed)) else {
            ensure!(
                !cluster::storage_nodes(&etcd).await?.contains_key(name.as_str()),
                "{name} is a storage node, and holds messages; use `ledgerline storage drain` or `storage forget`"
            );
            bail!("the cluster has no node `{name}`; it has {}", listed(roster.iter().map(|(_, name, _)| name)));
        };
        ensure!(!is_running, "{name} is running, and would enter itself again; stop it first");
        ensure!(!is_needed, "{name} still counts towards etcd's quorum; start a member of that name in its place");
        roster::retire(&etcd, role, name).await?;
        println!("{name} is retired. If it is started again, it rejoins by itself.");
        Ok(())
    })
}
