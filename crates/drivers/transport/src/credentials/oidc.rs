//! Following a company's OpenID Connect provider: the operator's file about it, and the keys that it publishes.
//!
//! The keys are fetched on a thread of their own, and kept while the provider is away. So a login never waits for it,
//! and its outage stops only those who need a new token.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hyper::Uri;
use hyper::body::Bytes;
use ledger::WallTime;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use security::{Provider, ProviderKeys, PublishedKeys, TokenKeys};
use serde_json::Value;

use super::certificates;
use super::files::{CredentialsError, PROVIDER, PROVIDER_AUTHORITY, read_pem};
use crate::{Clock, outside};

pub const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A key that the provider has withdrawn is trusted for this long more.
const FETCH_EVERY: Duration = Duration::from_secs(60);
/// Anybody can send a token with an unknown key, and must not make the nodes flood the provider.
const FETCH_AGAIN_AFTER: Duration = Duration::from_secs(2);
const KEEP_KEYS_FOR: Duration = Duration::from_secs(24 * 3600);
const PATIENCE: Duration = Duration::from_secs(4);
const ANSWER_BYTES_MAX: usize = 1 << 20;

static IS_KEY_WANTED: AtomicBool = AtomicBool::new(false);

/// A token has come whose key is not known. The provider may have made a new one.
pub(crate) fn want_key() {
    IS_KEY_WANTED.store(true, Ordering::Relaxed);
}

/// `None` if the folder has no such file.
pub fn read_provider(dir: &Path) -> Result<Option<Provider>, CredentialsError> {
    let path = dir.join(PROVIDER);
    let text = match crate::text::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(|error| CredentialsError::new(&path, error))?,
    };
    let provider: Provider = toml::from_str(&text).map_err(|error| CredentialsError::new(&path, error))?;
    check_url(provider.keys_url.as_ref().unwrap_or(&provider.issuer))
        .map_err(|why| CredentialsError::new(&path, why))?;
    Ok(Some(provider))
}

/// Puts the file's contents in force. As with a key, one that cannot be read is given one more reading, and then no token
/// of the provider's is taken.
pub fn apply(
    read: &Result<Option<Provider>, CredentialsError>,
    has_failed_before: bool,
    keys: &mut TokenKeys,
) {
    let new = match read {
        Ok(provider) => provider.as_ref(),
        Err(_) if has_failed_before => None,
        Err(_) => return,
    };
    if keys.provider.as_deref() != new {
        if keys.provider.as_deref().map(source) != new.map(source) {
            keys.published = None;
        }
        keys.provider = new.cloned().map(Arc::new);
    }
}

fn source(provider: &Provider) -> (&String, &Option<String>) {
    (&provider.issuer, &provider.keys_url)
}

/// Keys that were saved earlier, and for how much longer they may be kept. `None` if they are another provider's, or too old.
fn revive(saved: &ProviderKeys, provider: &Provider, now: WallTime) -> Option<(PublishedKeys, Duration)> {
    let left = KEEP_KEYS_FOR.checked_sub(Duration::from_millis(now.0.abs_diff(saved.fetched_at.0)))?;
    let keys = PublishedKeys::read(saved.set.as_bytes()).ok()?;
    ((&saved.issuer, &saved.keys_url) == source(provider)).then_some((keys, left))
}

/// Fetches the provider's keys when that is due.
pub struct Fetcher {
    dir: PathBuf,
    tried_at: Option<Instant>,
    /// When the keys in use are given up, if the provider stays away.
    kept_until: Instant,
    /// Why the last attempt failed.
    pub fault: Option<String>,
    /// What the last attempt brought.
    pub fresh: Option<Arc<ProviderKeys>>,
}

impl Fetcher {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), tried_at: None, kept_until: Instant::now(), fault: None, fresh: None }
    }

    /// Returns the change to make, if there is one. A node that has no keys, and can fetch none, takes those that were `saved`.
    pub fn poll<S: FnOnce() -> Option<ProviderKeys>>(
        &mut self,
        keys: &TokenKeys,
        saved: S,
    ) -> Option<impl FnOnce(&mut TokenKeys) + use<S>> {
        let Some(provider) = keys.provider.clone() else {
            self.fault = None;
            self.fresh = None;
            return None;
        };
        let published = if self.is_due(keys) {
            let fetched = self.attempt(&provider);
            if fetched.is_none() && Instant::now() < self.kept_until {
                return None;
            }
            fetched
        } else if keys.published.is_none() && self.fault.is_some() {
            let (revived, left) = revive(&saved()?, &provider, Clock::start().now().wall)?;
            self.kept_until = Instant::now() + left;
            Some(revived)
        } else {
            return None;
        };
        Some(move |keys: &mut TokenKeys| {
            if keys.provider.as_deref().map(source) == Some(source(&provider)) {
                keys.published = published;
            }
        })
    }

    fn is_due(&self, keys: &TokenKeys) -> bool {
        let is_urgent =
            keys.published.is_none() || self.fault.is_some() || IS_KEY_WANTED.load(Ordering::Relaxed);
        self.tried_at.is_none_or(|at| at.elapsed() >= if is_urgent { FETCH_AGAIN_AFTER } else { FETCH_EVERY })
    }

    fn attempt(&mut self, provider: &Provider) -> Option<PublishedKeys> {
        IS_KEY_WANTED.store(false, Ordering::Relaxed);
        let asked_at = Clock::start().now().wall;
        let fetched = self.fetch(provider);
        self.tried_at = Some(Instant::now());
        self.fault =
            fetched.as_ref().err().map(|why| format!("cannot fetch the keys of {}: {why}", provider.issuer));
        self.fresh = None;
        let (keys, set) = fetched.ok()?;
        self.kept_until = Instant::now() + KEEP_KEYS_FOR;
        self.fresh = Some(Arc::new(ProviderKeys {
            issuer: provider.issuer.clone(),
            keys_url: provider.keys_url.clone(),
            set: String::from_utf8_lossy(&set).into(),
            fetched_at: asked_at,
        }));
        Some(keys)
    }

    fn fetch(&self, provider: &Provider) -> Result<(PublishedKeys, Bytes), String> {
        let tls = self.tls()?;
        let get = |url: &str| -> Result<Bytes, String> {
            outside::get(&check_url(url)?, tls.clone(), PATIENCE, ANSWER_BYTES_MAX)
                .map_err(|error| format!("{url}: {error}"))
        };
        let url = match &provider.keys_url {
            Some(url) => url.clone(),
            None => {
                let url =
                    format!("{}/.well-known/openid-configuration", provider.issuer.trim_end_matches('/'));
                let about: Value =
                    serde_json::from_slice(&get(&url)?).map_err(|_| format!("{url} is not JSON"))?;
                if about["issuer"] != *provider.issuer {
                    return Err(format!(
                        "it calls itself {:.200}; write exactly that as `issuer`",
                        about["issuer"].to_string()
                    ));
                }
                about["jwks_uri"]
                    .as_str()
                    .ok_or_else(|| format!("{url} names no keys; give `keys_url`"))?
                    .to_owned()
            }
        };
        let set = get(&url)?;
        Ok((PublishedKeys::read(&set).map_err(|why| format!("{url}: {why}"))?, set))
    }

    /// The folder's authority for the provider, or else the machine's.
    fn tls(&self) -> Result<Arc<ClientConfig>, String> {
        let (path, mut roots) = (self.dir.join(PROVIDER_AUTHORITY), RootCertStore::empty());
        if path.exists() {
            let pem = read_pem(&path).map_err(|fault| fault.to_string())?;
            roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
        } else {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let config = ClientConfig::builder_with_provider(Arc::new(certificates::provider()))
            .with_safe_default_protocol_versions();
        Ok(Arc::new(config.expect("ring has them").with_root_certificates(roots).with_no_client_auth()))
    }
}

/// Whoever could change the keys on their way could make any token.
fn check_url(text: &str) -> Result<Uri, String> {
    let url: Uri = text.parse().map_err(|_| format!("{text:?} is not a URL"))?;
    let is_loopback =
        url.host().unwrap_or_default().parse().is_ok_and(|host: crate::Host| host.is_loopback());
    match url.scheme_str() {
        Some("https") => Ok(url),
        Some("http") if is_loopback => Ok(url),
        _ => Err(format!("{text:?} must begin with https://")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_keys_serve_only_their_provider_and_only_for_the_rest_of_their_day() {
        let saved = ProviderKeys {
            issuer: "a".into(),
            keys_url: None,
            set: r#"{"keys":[]}"#.into(),
            fetched_at: WallTime(0),
        };
        let hours_left = |file: &str, hour: u64| {
            let provider = toml::from_str(&format!("audience = 'ledgerline'\n{file}")).unwrap();
            revive(&saved, &provider, WallTime(hour * 3_600_000)).map(|(_, left)| left.as_secs() / 3600)
        };
        assert_eq!(hours_left("issuer = 'a'", 23), Some(1));
        assert_eq!(hours_left("issuer = 'a'", 25), None);
        assert_eq!(hours_left("issuer = 'b'", 1), None);
        assert_eq!(hours_left("issuer = 'a'\nkeys_url = 'c'", 1), None);
    }
}
