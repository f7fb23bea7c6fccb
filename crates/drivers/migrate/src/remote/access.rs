//! How to reach one of the two clusters. Each has its own authority and token, so the process's credentials are not used.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use transport::Host;

pub const SOURCE: &str = "source";
pub const TARGET: &str = "target";

pub struct Access {
    /// One of those two.
    pub side: &'static str,
    /// The `host:port` of each broker in the service URL.
    pub hosts: Vec<String>,
    pub is_secured: bool,
    /// Each without a slash at its end.
    pub admin_urls: Vec<String>,
    pub tls: Arc<ClientConfig>,
    pub token: Option<String>,
}

impl Access {
    pub fn new(
        side: &'static str,
        url: &str,
        admin_url: &str,
        authority: Option<&Path>,
        token_file: Option<&Path>,
    ) -> Result<Self> {
        let (is_secured, hosts) = hosts_of(url, [("pulsar://", 6650), ("pulsar+ssl://", 6651)])?;
        let (has_https, admin_hosts) = hosts_of(admin_url, [("http://", 80), ("https://", 443)])?;
        let scheme = if has_https { "https" } else { "http" };
        let mut roots = RootCertStore::empty();
        if let Some(path) = authority {
            ensure!(
                is_secured || has_https,
                "the {side} is given an authority, but neither of its URLs uses TLS"
            );
            let unreadable = || format!("cannot read certificates from {}", path.display());
            for certificate in CertificateDer::pem_file_iter(path).with_context(unreadable)? {
                roots.add(certificate.with_context(unreadable)?).with_context(unreadable)?;
            }
            ensure!(!roots.is_empty(), "{} holds no certificate", path.display());
        } else if is_secured || has_https {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        #[allow(deprecated, reason = "it is the provider that the nodes use")]
        let provider = rustls::crypto::ring::default_provider();
        let tls = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            side,
            hosts,
            is_secured,
            admin_urls: admin_hosts.iter().map(|host| format!("{scheme}://{host}")).collect(),
            tls: tls.into(),
            token: token_file.map(token_in).transpose()?,
        })
    }
}

fn token_in(path: &Path) -> Result<String> {
    let text = transport::text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let token = text.trim();
    ensure!(
        !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} does not hold a token",
        path.display()
    );
    Ok(token.to_owned())
}

/// Whether the URL has the second scheme, and the `host:port` of each host that it lists.
fn hosts_of(url: &str, schemes: [(&str, u16); 2]) -> Result<(bool, Vec<String>)> {
    let advice =
        || format!("cannot use {url:?}; write {}host:port or {}host:port", schemes[0].0, schemes[1].0);
    let Some(index) = schemes.iter().position(|(scheme, _)| url.starts_with(scheme)) else { bail!(advice()) };
    let (scheme, default_port) = schemes[index];
    let address = |text: &str| {
        let (host, port) = Host::with_port(text.trim().trim_start_matches(scheme).trim_end_matches('/'))
            .with_context(advice)?;
        Ok(format!("{host}:{}", port.unwrap_or(default_port)))
    };
    Ok((index == 1, url.split(',').map(address).collect::<Result<_>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_list_hosts_and_each_must_be_of_its_kind() {
        let access = Access::new("source", "pulsar://a:1,b/", "http://a:2,http://b:3/", None, None).unwrap();
        assert_eq!(access.hosts, ["a:1", "b:6650"]);
        assert_eq!(access.admin_urls, ["http://a:2", "http://b:3"]);
        for (url, admin) in
            [("http://a:1", "http://a:2"), ("pulsar://a:1", "pulsar://a:1"), ("pulsar://", "http://a")]
        {
            assert!(Access::new("source", url, admin, None, None).is_err(), "{url} {admin}");
        }
    }
}
