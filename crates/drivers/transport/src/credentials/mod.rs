//! The process's certificates and token keys.
//!
//! They are installed once, for the whole process, and every socket in this crate consults them. So with
//! credentials there is no way to open a port or a connection in the clear by forgetting an argument.
//!
//! A node reads its folder again every second. Each file counts by itself, so a bad one keeps no other change from
//! taking effect.

mod certificates;
mod configs;
mod files;
mod keys;
mod oidc;
mod shared_files;
mod shown;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock};
use std::time::Duration;
use std::{io, thread};

use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ClientHello;
use rustls::{ClientConfig, ServerConfig};
use security::{ProviderKeys, TokenKeys, Validity};

pub use self::certificates::Certificates;
use self::configs::Configs;
pub use self::configs::{Callers, Speaker};
pub use self::files::*;
use self::keys::KeyFiles;
use self::oidc::Fetcher;
pub(crate) use self::oidc::want_key;
pub use self::shared_files::SharedFiles;
pub use self::shown::Shown;
use crate::Clock;

const RELOAD_EVERY: Duration = Duration::from_secs(1);

static INSTALLED: OnceLock<Credentials> = OnceLock::new();
static REVOCATIONS: AtomicU64 = AtomicU64::new(0);
static TOKEN_FILE: OnceLock<PathBuf> = OnceLock::new();

pub struct Credentials {
    dir: PathBuf,
    tls: RwLock<Arc<Configs>>,
    token_keys: RwLock<Arc<TokenKeys>>,
    /// What was wrong with the folder when it was last read.
    faults: Mutex<BTreeSet<String>>,
    /// Why the provider's keys could not be fetched at the last attempt.
    provider_fault: Mutex<Option<String>>,
    /// What that attempt brought.
    fresh_provider_keys: Mutex<Option<Arc<ProviderKeys>>>,
    offered_provider_keys: Mutex<Option<ProviderKeys>>,
    shared_files: Mutex<Option<SharedFiles>>,
}

/// `None` in a process without security.
pub fn installed() -> Option<&'static Credentials> {
    INSTALLED.get()
}

/// How often certificates have been revoked while this process ran. When it rises, open connections are judged again.
#[inline]
pub fn revocation_count() -> u64 {
    REVOCATIONS.load(Ordering::Acquire)
}

/// Loads a host's folder, or a client's, which holds only the authority's certificate.
pub fn install(dir: &Path) -> Result<&'static Credentials, CredentialsError> {
    if let Some(earlier) = installed() {
        let reason = format!("this process already uses {}", earlier.dir.display());
        let is_same = earlier.dir == dir
            || earlier.dir.canonicalize().is_ok_and(|own| dir.canonicalize().is_ok_and(|it| it == own));
        return if is_same { Ok(earlier) } else { Err(CredentialsError::new(dir, reason)) };
    }
    let certificates = Certificates::read(dir, Clock::start().now().wall)?;
    let tls =
        RwLock::new(Arc::new(Configs::new(certificates).map_err(|error| CredentialsError::new(dir, error))?));
    Ok(INSTALLED.get_or_init(|| Credentials {
        dir: dir.into(),
        tls,
        token_keys: RwLock::default(),
        faults: Mutex::default(),
        provider_fault: Mutex::default(),
        fresh_provider_keys: Mutex::default(),
        offered_provider_keys: Mutex::default(),
        shared_files: Mutex::default(),
    }))
}

/// A command-line client's token. It comes from a file or from the environment, since arguments are there for all to see.
pub fn client_token() -> Option<String> {
    installed()?;
    let token = match TOKEN_FILE.get() {
        Some(file) => crate::text::read(file).ok()?,
        None => std::env::var("LEDGERLINE_TOKEN").ok()?,
    };
    Some(security::bare_token(&token).to_owned())
}

/// Makes [`client_token`] read this file each time.
pub fn use_token_file(file: &Path) -> Result<(), CredentialsError> {
    crate::text::read(file).map_err(|error| CredentialsError::new(file, error))?;
    TOKEN_FILE.get_or_init(|| file.into());
    Ok(())
}

/// `url`, with `https` for `http` in a process that has credentials.
pub fn secured(url: &str) -> String {
    match url.strip_prefix("http://").filter(|_| installed().is_some()) {
        Some(rest) => format!("https://{rest}"),
        None => url.to_owned(),
    }
}

impl Credentials {
    /// Makes this process a node: it loads the token keys, and follows the folder from now on.
    pub fn serve(&'static self) -> Result<(), CredentialsError> {
        static IS_SERVING: OnceLock<()> = OnceLock::new();
        if !self.certificates().is_node() {
            return Err(CredentialsError::new(
                &self.dir,
                "it has no node's certificate; give the host's own folder",
            ));
        }
        if IS_SERVING.set(()).is_err() {
            return Ok(());
        }
        oidc::read_provider(&self.dir)?;
        let (mut files, mut fetcher) = (KeyFiles::open(&self.dir)?, Fetcher::new(&self.dir));
        let mut is_provider_bad = false;
        self.reload(&mut files, &mut is_provider_bad);
        repeat("credentials", RELOAD_EVERY, move || self.reload(&mut files, &mut is_provider_bad));
        repeat("oidc", oidc::LOOK_EVERY, move || self.fetch(&mut fetcher));
        Ok(())
    }

    fn fetch(&self, fetcher: &mut Fetcher) {
        if let Some(change) = fetcher.poll(&self.token_keys(), || lock(&self.offered_provider_keys).take()) {
            self.change_token_keys(change);
        }
        lock(&self.provider_fault).clone_from(&fetcher.fault);
        lock(&self.fresh_provider_keys).clone_from(&fetcher.fresh);
    }

    /// The provider's keys, if it answered when it was last asked.
    pub fn fresh_provider_keys(&self) -> Option<Arc<ProviderKeys>> {
        lock(&self.fresh_provider_keys).clone()
    }

    /// Gives this node keys to go by, if it has none and cannot fetch any.
    pub fn offer_provider_keys(&self, keys: ProviderKeys) {
        *lock(&self.offered_provider_keys) = Some(keys);
    }

    fn reload(&self, files: &mut KeyFiles, is_provider_bad: &mut bool) {
        let mut faults = Vec::new();
        let (own, provider) = (files.reload(&mut faults).own, oidc::read_provider(&self.dir));
        self.change_token_keys(|keys| {
            keys.own = own;
            oidc::apply(&provider, *is_provider_bad, keys);
        });
        *is_provider_bad = provider.is_err();
        faults.extend(provider.err());
        let in_use = self.certificates();
        let certificates = in_use.reload(&self.dir, Clock::start().now().wall, &mut faults);
        if certificates != *in_use
            && let Err(error) = self.take_up(certificates)
        {
            faults.push(CredentialsError::new(&self.dir, error));
        }
        if lock(&self.shared_files).is_some() && !shared_files::enforce_every_revocation(&self.certificates())
        {
            let cause = "etcd cannot refuse some certificates that its lists revoke, since sound ones may have their short \
                         serial numbers; replace the authority";
            faults.push(CredentialsError::new(&self.dir.join(AUTHORITY), cause));
        }
        let faults: BTreeSet<_> =
            faults.iter().map(ToString::to_string).chain(lock(&self.provider_fault).clone()).collect();
        let mut known = lock(&self.faults);
        for fault in faults.difference(&known) {
            tracing::warn!("{fault}");
        }
        *known = faults;
    }

    fn take_up(&self, certificates: Certificates) -> io::Result<()> {
        let configs = Arc::new(Configs::new(certificates).map_err(io::Error::other)?);
        if let Some(files) = &mut *lock(&self.shared_files) {
            files.update(&configs.certificates)?;
        }
        let revokes_more = configs.certificates.revoked.exceed(&self.certificates().revoked);
        *self.tls.write().expect("a panic ends the process") = configs;
        REVOCATIONS.fetch_add(revokes_more.into(), Ordering::Release);
        tracing::info!("new connections use the certificates that are now in {}", self.dir.display());
        Ok(())
    }

    /// The certificates in use. It is another `Arc` once any has been renewed.
    pub fn certificates(&self) -> Arc<Certificates> {
        self.configs().certificates.clone()
    }

    /// Files for a child process, which always hold the certificates in use.
    pub fn share_files<T>(&self, use_them: impl FnOnce(&SharedFiles) -> T) -> io::Result<T> {
        let mut files = lock(&self.shared_files);
        Ok(use_them(match &mut *files {
            Some(files) => files,
            none => none.insert(SharedFiles::new(&self.certificates())?),
        }))
    }

    pub fn token_keys(&self) -> Arc<TokenKeys> {
        self.token_keys.read().expect("a panic ends the process").clone()
    }

    /// Changes what tokens are judged by, for new connections and for those that are open.
    pub fn change_token_keys(&self, change: impl FnOnce(&mut TokenKeys)) {
        change(Arc::make_mut(&mut self.token_keys.write().expect("a panic ends the process")));
    }

    /// How many files of the folder cannot be used. A provider that is away counts as one.
    pub(crate) fn fault_count(&self) -> usize {
        lock(&self.faults).len()
    }

    /// Fails once callers would refuse this node's certificate for its age.
    pub(crate) fn check_expiry(&self) -> Result<(), String> {
        let now = Clock::start().now().wall;
        let has_expired = |(_, validity): &(_, Option<Validity>)| validity.is_some_and(|it| it.until < now);
        match self.certificates().validities().into_iter().find(has_expired) {
            Some((file, _)) => Err(format!("{} has expired; renew it", self.dir.join(file).display())),
            None => Ok(()),
        }
    }

    pub(crate) fn server(&self, callers: Callers, hello: &ClientHello) -> io::Result<Arc<ServerConfig>> {
        self.configs()
            .server(callers, hello)
            .ok_or_else(|| io::Error::other("a server needs a node's certificate"))
    }

    /// Fails if a certificate that a peer has shown is revoked by now.
    pub(crate) fn check_unrevoked(&self, chain: &[CertificateDer<'_>]) -> io::Result<()> {
        configs::check_unrevoked(&self.certificates().revoked, chain)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    /// How a library that calls a node by itself must judge that.
    pub fn server_verifier(&self) -> Arc<dyn ServerCertVerifier> {
        self.configs().server_verifier.clone()
    }

    /// How to call `host:port`, and the name that its certificate must have.
    pub(crate) fn client(
        &self,
        address: &str,
        speaker: Speaker,
    ) -> io::Result<(Arc<ClientConfig>, ServerName<'static>)> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let config = match speaker {
            Speaker::Own => self.configs().client.clone(),
            Speaker::Client => self.configs().bare_client.clone(),
        };
        Ok((config, ServerName::try_from(host.to_owned()).map_err(io::Error::other)?))
    }

    fn configs(&self) -> Arc<Configs> {
        self.tls.read().expect("a panic ends the process").clone()
    }
}

fn repeat(name: &str, every: Duration, mut work: impl FnMut() + Send + 'static) {
    let for_ever = move || {
        loop {
            thread::sleep(every);
            work();
        }
    };
    thread::Builder::new().name(name.into()).spawn(for_ever).expect("a starting node can make a thread");
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
