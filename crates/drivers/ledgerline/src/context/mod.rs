//! The one way in which a command finds its cluster: by its flags, or else by a saved context.
//!
//! A context's credentials go only where that context leads. So a cluster that is named by a flag gets none of the
//! current context's, unless `--context` is given too.

mod command;
mod saved;

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, fs};

use anyhow::{Context as _, Result};
use transport::credentials::{self, AUTHORITY, PRIVATE_KEY};

pub use self::command::{Command, run};
pub use self::saved::Context;
use self::saved::Saved;
use crate::manifest::Manifest;

/// What to say when a command lacks its cluster, after the command's own flags.
pub const OR_SAVE: &str = "or save it once with `ledgerline context create`";

/// The value of `--context`.
static CHOSEN: OnceLock<String> = OnceLock::new();

pub fn choose(name: Option<String>) {
    if let Some(name) = name {
        CHOSEN.get_or_init(|| name);
    }
}

pub fn is_chosen() -> bool {
    CHOSEN.get().is_some()
}

/// Where the cluster is, given what the command's own flags say.
pub fn find(flags: Context) -> Result<Context> {
    let is_implied = !is_chosen() && !flags.names_a_cluster();
    let saved = if is_chosen() || is_implied { Saved::read()? } else { Saved::default() };
    let name = CHOSEN
        .get()
        .cloned()
        .or_else(|| env::var("LEDGERLINE_CONTEXT").ok().filter(|name| is_implied && !name.is_empty()));
    let Some(name) = name.or(saved.current.clone()) else { return Ok(flags) };
    let Context { credentials, login_file, .. } = saved.get(&name)?.clone();
    if is_implied {
        // Nobody should change the wrong cluster for not knowing.
        eprintln!("Using the context {name}.");
    }
    let place = if flags.names_a_cluster() { flags } else { saved.get(&name)?.clone() };
    Ok(Context { credentials, login_file, ..place })
}

/// As [`find`], and installs the credentials with which to call etcd and the nodes.
pub fn reach(flags: Context) -> Result<Context> {
    reach_as(flags, false)
}

/// The same for a command that is the brokers' client. Whoever brings it a token means to be judged by that.
pub fn reach_as_client(flags: Context) -> Result<Context> {
    reach_as(flags, true)
}

fn reach_as(flags: Context, is_client: bool) -> Result<Context> {
    let context = find(flags)?;
    let has_login = context.login_file.is_some() || env::var_os("LEDGERLINE_TOKEN").is_some();
    let mut folder = context.credentials.clone().or_else(folder_in_environment);
    if folder.is_none()
        && let Some(dir) = &context.dir
        && Manifest::read(dir).is_ok_and(|manifest| manifest.service_url.starts_with("pulsar+ssl"))
    {
        let found = folder_of_nodes(dir, has_login && is_client).or_else(|| folder_of_nodes(dir, has_login));
        folder = Some(found.context("the cluster is secured; set LEDGERLINE_CREDENTIALS")?);
    }
    if let Some(folder) = folder {
        credentials::install(&folder)?;
    }
    if let Some(file) = &context.login_file {
        credentials::use_token_file(file)?;
    }
    Ok(context)
}

pub fn folder_in_environment() -> Option<PathBuf> {
    env::var_os("LEDGERLINE_CREDENTIALS").filter(|dir| !dir.is_empty()).map(PathBuf::from)
}

/// The credentials of a node that was laid out in `dir`, if this user may read them. With `prefers_client`, it is
/// the client's folder of the same vault if there is one.
fn folder_of_nodes(dir: &Path, prefers_client: bool) -> Option<PathBuf> {
    let usable = |home: fs::DirEntry| {
        let config: toml::Table =
            transport::text::read(&home.path().join("config.toml")).ok()?.parse().ok()?;
        let own = PathBuf::from(config.get("credentials")?.as_str()?);
        let client = own.parent()?.parent()?.join("client");
        if prefers_client && client.join(AUTHORITY).exists() {
            return Some(client);
        }
        fs::File::open(own.join(PRIVATE_KEY)).ok().map(|_| own)
    };
    fs::read_dir(dir).ok()?.flatten().find_map(usable)
}
