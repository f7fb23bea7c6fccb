//! `ledgerline security`: makes a cluster's certificates, and tokens for its clients.
//!
//! ```text
//! DIR/secret/       the authority's key, the token keys, and a log of these commands; no node needs them
//! DIR/hosts/HOST/   all that the nodes of one host need
//! DIR/client/       the authority's certificate, by which clients check the brokers
//! ```

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use ledger::WallTime;
use security::{Authority, Description, Grant, KeyPair, Revocations, Validity};
use transport::credentials::{AUTHORITY, CERTIFICATE, PRIVATE_KEY, TOKEN_KEYS};
use transport::{Clock, Host};

/// The file of the names that all the hosts' certificates have, one on each line.
const ALIASES: &str = "aliases";
/// The certificates that renewals have replaced. Each is good for its host's key until it expires.
const REPLACED: &str = "secret/replaced.pem";
/// The authority's revocation list.
const REVOKED: &str = "secret/revoked.pem";
const AUTHORITY_LIFETIME: Duration = Duration::from_secs(20 * 365 * 86_400);
/// A certificate begins this long ago, for the hosts whose clocks are behind.
const CLOCK_SLACK_MILLIS: u64 = 300_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a cluster's certificates and its first token key. Run it again to add hosts.
    Init {
        #[command(flatten)]
        vault: Vault,
        /// The names or addresses by which nodes are reached.
        #[arg(long, value_name = "HOST,...", value_delimiter = ',', default_value = "127.0.0.1")]
        hosts: Vec<Host>,
        /// Further names that every host's certificate is good for from now on, such as those of the gateways.
        #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
        aliases: Vec<Host>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Give every host a new certificate for the key that it has. Running nodes take it up within a second.
    Renew {
        #[command(flatten)]
        vault: Vault,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Revoke a host's certificate, and the others that the vault has for its key. That host gets a new key.
    Revoke {
        #[command(flatten)]
        vault: Vault,
        /// Such as DIR/hosts/HOST/node.pem.
        certificate: PathBuf,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Print a token for a client.
    Token {
        #[command(flatten)]
        vault: Vault,
        /// Who it is for.
        #[arg(long)]
        subject: String,
        /// The rights are produce, consume, admin and observe. The scope is TENANT/NAMESPACE, TENANT/NAMESPACE/TOPIC,
        /// TENANT/NAMESPACE/PREFIX*, TENANT/* or *. Repeatable.
        #[arg(long, value_name = "SCOPE=RIGHT,...", required = true)]
        allow: Vec<Grant>,
        #[arg(long, value_name = "DURATION", default_value = "90days", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
    /// Make a new token key, which signs from now on. Earlier tokens stay good.
    RotateKey(Vault),
    /// Stop trusting every token key but the newest, and so the tokens that they signed.
    RetireKeys(Vault),
}

#[derive(clap::Args)]
pub struct Vault {
    /// Where the credentials are kept.
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Lifetime {
    /// How long the hosts' certificates are good for.
    #[arg(long, value_name = "DURATION", default_value = "365days", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

pub fn run(command: Command) -> Result<()> {
    let (Command::Init { vault, .. }
    | Command::Renew { vault, .. }
    | Command::Revoke { vault, .. }
    | Command::Token { vault, .. }
    | Command::RotateKey(vault)
    | Command::RetireKeys(vault)) = &command;
    let log = vault.dir.join("secret/audit.log");
    carry_out(command)?;
    let line = format!(
        "{} {}\n",
        humantime::format_rfc3339_seconds(SystemTime::now()),
        crate::process::invocation()
    );
    // Tokens can be issued from a vault that is mounted read-only.
    if let Err(error) = OpenOptions::new()
        .append(true)
        .create(true)
        .open(&log)
        .and_then(|mut log| log.write_all(line.as_bytes()).and_then(|()| log.sync_all()))
        .and_then(|()| durable::sync_names(folder_of(&log)))
    {
        eprintln!("warning: cannot write {}: {error}", log.display());
    }
    Ok(())
}

fn carry_out(command: Command) -> Result<()> {
    match command {
        Command::Init { vault, hosts, aliases, lifetime } => {
            vault.init(&hosts, lifetime.valid_for)?;
            vault.add_aliases(&aliases, lifetime.valid_for)?;
            let dir = vault.dir.display();
            println!(
                "Copy {dir}/hosts/HOST to each host, and give its nodes --credentials with that folder."
            );
            println!("Clients need {dir}/client/{AUTHORITY} and a token. Keep {dir}/secret off the cluster.");
        }
        Command::Renew { vault, lifetime } => {
            vault.renew(lifetime.valid_for)?;
            println!("Copy each host's {CERTIFICATE} to it again. No node needs a restart.");
        }
        Command::Revoke { vault, certificate, lifetime } => {
            vault.revoke(&certificate, lifetime.valid_for)?;
            println!(
                "Copy each host's {AUTHORITY} to it again; its nodes then drop that certificate's connections."
            );
        }
        Command::Token { vault, subject, allow, valid_for } => {
            let subject = subject.trim();
            ensure!(!subject.is_empty(), "--subject is empty; name whom the token is for");
            let key =
                vault.token_keys()?.pop().context("there is no token key; run `ledgerline security init`")?;
            let expires = validity(valid_for)?.until;
            let private = read(&vault.token_key(key, "key"))?;
            println!(
                "{}",
                security::issue(subject, allow.into_iter().collect(), expires, &key.to_string(), &private)?
            );
        }
        Command::RotateKey(vault) => {
            vault.add_token_key()?;
            vault.publish_token_keys()?;
            println!("Copy each host's {TOKEN_KEYS} folder to it again before handing out new tokens.");
        }
        Command::RetireKeys(vault) => {
            vault.retire_token_keys()?;
            println!(
                "Replace each host's {TOKEN_KEYS} folder; its nodes then drop the old tokens' connections."
            );
        }
    }
    Ok(())
}

pub fn host_dir(vault: &Path, host: &Host) -> PathBuf {
    vault.join("hosts").join(host.bare())
}

/// The further names that every host's certificate is good for.
pub fn aliases(vault: &Path) -> Result<BTreeSet<Host>> {
    Vault { dir: vault.into() }.aliases()
}

fn validity(lifetime: Duration) -> Result<Validity> {
    let now = Clock::start().now().wall.0;
    let until = WallTime(now.saturating_add(lifetime.as_millis().try_into()?));
    Ok(Validity { from: WallTime(now.saturating_sub(CLOCK_SLACK_MILLIS)), until })
}

impl Vault {
    /// Never replaces a key that exists.
    fn init(&self, hosts: &[Host], lifetime: Duration) -> Result<()> {
        let authority_pem = self.dir.join("client").join(AUTHORITY);
        if !self.authority_key().exists() {
            let authority = Authority::create(validity(AUTHORITY_LIFETIME)?)?;
            write(&authority_pem, &authority.public, PUBLIC)?;
            self.add_token_key()?;
            write(&self.authority_key(), &authority.private, PRIVATE)?;
        }
        let (authority, aliases) = (self.authority()?, self.aliases()?);
        let aliases = Vec::from_iter(aliases.iter().map(Host::bare));
        for host in hosts {
            let dir = host_dir(&self.dir, host);
            if !dir.join(CERTIFICATE).exists() {
                let node = authority.certify(host.bare(), &aliases, validity(lifetime)?, None)?;
                write(&dir.join(AUTHORITY), &read(&authority_pem)?, PUBLIC)?;
                self.publish_revocations(&dir)?;
                write(&dir.join(PRIVATE_KEY), &node.private, PRIVATE)?;
                write(&dir.join(CERTIFICATE), &node.public, PUBLIC)?;
            }
        }
        self.publish_token_keys()
    }

    /// The key stays, so that one file is all that changes.
    fn renew(&self, lifetime: Duration) -> Result<()> {
        self.authority()?;
        for dir in self.host_dirs()? {
            if Description::of_pem(&read(&dir.join(CERTIFICATE))?).is_some_and(|it| !it.is_of_a_cluster) {
                println!(
                    "{} is left as it is, since another authority has signed it.",
                    dir.join(CERTIFICATE).display()
                );
                continue;
            }
            self.recertify(&dir, lifetime, Some(&read(&dir.join(PRIVATE_KEY))?))?;
        }
        Ok(())
    }

    /// Replaces a host's certificate with one for the key `kept`, or else for a new key.
    fn recertify(&self, dir: &Path, lifetime: Duration, kept: Option<&str>) -> Result<()> {
        let aliases = self.aliases()?;
        let aliases = Vec::from_iter(aliases.iter().map(Host::bare));
        let host: Host = dir.file_name().unwrap_or_default().to_string_lossy().parse()?;
        let node = self.authority()?.certify(host.bare(), &aliases, validity(lifetime)?, kept)?;
        let replaced = format!("{}\n{}", self.read_if_there(REPLACED)?, read(&dir.join(CERTIFICATE))?);
        write(&self.dir.join(REPLACED), &replaced, PUBLIC)?;
        if kept.is_none() {
            write(&dir.join(PRIVATE_KEY), &node.private, PRIVATE)?;
        }
        write(&dir.join(CERTIFICATE), &node.public, PUBLIC)
    }

    /// The vault's list comes first, so that a run which is cut short is completed by the next.
    fn revoke(&self, file: &Path, lifetime: Duration) -> Result<()> {
        let authority = self.authority()?;
        let named = Description::of_pem(&read(file)?)
            .with_context(|| format!("{} holds no certificate in PEM", file.display()))?;
        ensure!(
            named.is_of_a_cluster && !named.names.is_empty(),
            "{} is no host's certificate from `security init`; for another authority's, append its revocation list to each host's {AUTHORITY}",
            file.display()
        );
        let mut known = self.read_if_there(REPLACED)?;
        for dir in self.host_dirs()? {
            known = format!("{known}\n{}", read(&dir.join(CERTIFICATE))?);
        }
        let earlier = Revocations::of_pem(&self.read_if_there(REVOKED)?);
        let mut serials = earlier.with_context(|| format!("the vault's {REVOKED} is damaged"))?.serials();
        let alike = Description::all_in(&known).filter(|other| other.public_key == named.public_key);
        serials.extend(alike.map(|other| other.serial));
        serials.insert(named.serial);
        write(&self.dir.join(REVOKED), &authority.revoke(serials.clone())?, PUBLIC)?;
        for dir in self.host_dirs()? {
            if Description::of_pem(&read(&dir.join(CERTIFICATE))?)
                .is_some_and(|own| serials.contains(&own.serial))
            {
                self.recertify(&dir, lifetime, None)?;
                println!(
                    "{} has a new key and certificate. Copy them first, if that host is to stay.",
                    dir.display()
                );
            }
        }
        self.host_dirs()?.iter().try_for_each(|dir| self.publish_revocations(dir))
    }

    /// Adds the vault's list to a host's authorities, in place of the lists that it covers.
    fn publish_revocations(&self, dir: &Path) -> Result<()> {
        let (path, own) = (dir.join(AUTHORITY), self.read_if_there(REVOKED)?);
        let revoked =
            Revocations::of_pem(&own).with_context(|| format!("the vault's {REVOKED} is damaged"))?;
        let (mut lists, authorities) =
            Revocations::split(&read(&path)?).with_context(|| format!("{} is cut short", path.display()))?;
        lists.retain(|list| Revocations::of_pem(list).is_none_or(|listed| listed.exceed(&revoked)));
        // With the lists first, a copy that is half done lifts none of them.
        write(&path, format!("{}{}\n{}", lists.concat(), own.trim_end(), authorities).trim_start(), PUBLIC)
    }

    fn read_if_there(&self, file: &str) -> Result<String> {
        let path = self.dir.join(file);
        if path.exists() { read(&path) } else { Ok(String::new()) }
    }

    fn aliases(&self) -> Result<BTreeSet<Host>> {
        let path = self.dir.join(ALIASES);
        let text = self.read_if_there(ALIASES)?;
        text.split_whitespace().map(|name| name.parse().with_context(|| path.display().to_string())).collect()
    }

    /// The certificates come last, so that a run which is cut short is completed by the next.
    fn add_aliases(&self, added: &[Host], lifetime: Duration) -> Result<()> {
        if added.is_empty() {
            return Ok(());
        }
        let mut aliases = self.aliases()?;
        aliases.extend(added.iter().cloned());
        let lines: String = aliases.iter().map(|alias| format!("{alias}\n")).collect();
        write(&self.dir.join(ALIASES), &lines, PUBLIC)?;
        self.renew(lifetime)
    }

    fn authority_key(&self) -> PathBuf {
        self.dir.join("secret/authority.key")
    }

    fn authority(&self) -> Result<Authority> {
        Ok(Authority::from_private_key(&read(&self.authority_key())?)?)
    }

    /// A file manager leaves files of its own among them.
    fn host_dirs(&self) -> Result<Vec<PathBuf>> {
        Ok(entries(&self.dir.join("hosts"))?
            .into_iter()
            .filter(|dir| dir.join(CERTIFICATE).exists())
            .collect())
    }

    /// Keys are numbered from 1. Oldest first.
    fn token_keys(&self) -> Result<Vec<u32>> {
        numbered_keys(&self.dir.join("secret").join(TOKEN_KEYS))
    }

    fn token_key(&self, key: u32, kind: &str) -> PathBuf {
        self.dir.join("secret").join(TOKEN_KEYS).join(format!("{key}.{kind}"))
    }

    fn add_token_key(&self) -> Result<()> {
        let (key, pair) = (self.token_keys()?.pop().unwrap_or(0) + 1, KeyPair::for_tokens()?);
        write(&self.token_key(key, "key"), &pair.private, PRIVATE)?;
        write(&self.token_key(key, "pem"), &pair.public, PUBLIC)
    }

    /// The hosts' copies go first, under whatever name, so that a run that fails can be repeated.
    fn retire_token_keys(&self) -> Result<()> {
        let keys = self.token_keys()?;
        ensure!(
            !keys.is_empty(),
            "{} has no token key; give the folder of `security init`",
            self.dir.display()
        );
        for &key in keys.iter().rev().skip(1) {
            let public = read(&self.token_key(key, "pem"))?;
            for dir in self.host_dirs()? {
                let files = entries(&dir.join(TOKEN_KEYS))?;
                files
                    .iter()
                    .filter(|file| read(file).is_ok_and(|it| it == public))
                    .try_for_each(|file| remove(file))?;
            }
            ["key", "pem"].into_iter().try_for_each(|kind| remove(&self.token_key(key, kind)))?;
        }
        self.publish_token_keys()
    }

    /// Makes every host's numbered keys the same as the vault's.
    fn publish_token_keys(&self) -> Result<()> {
        let keys = self.token_keys()?;
        for host in self.host_dirs()? {
            let dir = host.join(TOKEN_KEYS);
            for &key in &keys {
                write(&dir.join(format!("{key}.pem")), &read(&self.token_key(key, "pem"))?, PUBLIC)?;
            }
            for retired in numbered_keys(&dir)?.into_iter().filter(|key| !keys.contains(key)) {
                remove(&dir.join(format!("{retired}.pem")))?;
            }
        }
        Ok(())
    }
}

/// None if the folder is not there.
fn entries(dir: &Path) -> Result<Vec<PathBuf>> {
    let listed = if dir.exists() {
        fs::read_dir(dir).and_then(|it| it.map(|entry| Ok(entry?.path())).collect())
    } else {
        Ok(Vec::new())
    };
    listed.with_context(|| format!("cannot read {}", dir.display()))
}

fn numbered_keys(dir: &Path) -> Result<Vec<u32>> {
    let number = |file: &PathBuf| file.file_name()?.to_str()?.strip_suffix(".pem")?.parse::<u32>().ok();
    let mut keys: Vec<_> = entries(dir)?.iter().filter_map(number).collect();
    keys.sort_unstable();
    Ok(keys)
}

const PUBLIC: u32 = 0o644;
const PRIVATE: u32 = 0o600;

/// In one step, since running nodes read these files.
fn write(path: &Path, text: &str, mode: u32) -> Result<()> {
    let attempt = || {
        DirBuilder::new().recursive(true).mode(0o755).create(folder_of(path))?;
        durable::write_with_mode(path, text, mode)
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}

/// For good: a power cut must not bring a retired key back.
fn remove(path: &Path) -> Result<()> {
    durable::remove(path).with_context(|| format!("cannot remove {}", path.display()))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn read(path: &Path) -> Result<String> {
    transport::text::read_pem(path).with_context(|| format!("cannot read {}", path.display()))
}
