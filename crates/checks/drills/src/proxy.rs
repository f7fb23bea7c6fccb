//! HAProxy before a cluster's doors, with the shipped configuration.

use std::fs::{self, File};
use std::process::{Child, Command};

use anyhow::{Context, Result};
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::stage::Stage;

const SHIPPED: &str = include_str!("../../../../deploy/haproxy.cfg");

pub struct Proxy {
    pub url: String,
    process: Child,
}

impl Proxy {
    /// All clients go through the `only_door` for as long as that is ready.
    pub fn start(stage: &Stage<'_>, cluster: &Cluster, only_door: Option<&str>) -> Result<Self> {
        let server = |name: &String| {
            let [.., door, http] = cluster.node(name).ports[..] else { panic!("{name} has no door") };
            let role = if only_door.is_some_and(|only| only != name) { "backup" } else { "" };
            format!("    server {name} 127.0.0.1:{door} port {http} {role}\n")
        };
        let servers: String = cluster.names(Role::Broker).iter().map(server).collect();
        let address = format!("127.0.0.1:{}", stage.args.base_port - 1);
        let adapt = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
            ["bind", ":8405"] => format!("    bind abns@metrics-{}\n", stage.args.base_port),
            ["bind", ..] => format!("    bind {address}\n"),
            ["server", "broker1", ..] => format!("    option allbackups\n{servers}"),
            ["server", ..] | ["default-server", "check-ssl", ..] => String::new(),
            _ => format!("{line}\n"),
        };
        let (config, log) = (stage.dir.join("haproxy.cfg"), File::create(stage.dir.join("haproxy.log"))?);
        fs::write(&config, SHIPPED.lines().map(adapt).collect::<String>())?;
        let process = Command::new("/usr/sbin/haproxy")
            .args(["-db", "-n", "8000", "-f"])
            .arg(config)
            .stderr(log)
            .spawn();
        Ok(Self { url: format!("pulsar://{address}"), process: process.context("cannot run HAProxy")? })
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}
