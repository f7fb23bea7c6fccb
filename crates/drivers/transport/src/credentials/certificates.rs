//! The certificates of a folder, read and checked against each other.
//!
//! A renewal replaces several files, one after another. So a new certificate is taken up only once it fits its key and
//! its authority, and until then the old one stays in use.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ledger::WallTime;
use rustls::RootCertStore;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use security::{Description, Revocations, Validity};

use super::files::*;

const NO_CERTIFICATE: &str = "it holds no certificate in PEM";

#[derive(Clone, PartialEq)]
pub struct Certificates {
    authorities: Vec<Block>,
    pub revoked: Arc<Revocations>,
    /// A client has none: it only checks the nodes'.
    pub node: Option<Identity>,
    pub(super) server: Option<Identity>,
}

/// A certificate, with those between it and its authority, and its key.
#[derive(Clone)]
pub struct Identity {
    pub certificate_pem: String,
    pub private_key_pem: String,
    pub(super) key: Arc<CertifiedKey>,
    description: Description,
}

/// One certificate of a file.
#[derive(Clone, PartialEq)]
struct Block {
    pem: String,
    der: CertificateDer<'static>,
    description: Description,
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
pub(super) fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

impl Certificates {
    /// Fails at the first fault.
    pub(super) fn read(dir: &Path, now: WallTime) -> Result<Self, CredentialsError> {
        let first = Self {
            authorities: read_blocks(&dir.join(AUTHORITY))?,
            revoked: Arc::default(),
            node: None,
            server: None,
        };
        let mut faults = Vec::new();
        let certificates = first.reload(dir, now, &mut faults);
        faults.into_iter().next().map_or(Ok(certificates), Err)
    }

    /// What the folder holds now. A part that cannot be used stays as it is.
    pub(super) fn reload(&self, dir: &Path, now: WallTime, faults: &mut Vec<CredentialsError>) -> Self {
        let mut new = self.clone();
        match read_blocks(&dir.join(AUTHORITY)) {
            Ok(authorities) => new.authorities = authorities,
            Err(fault) => faults.push(fault),
        }
        match read_revocations(&dir.join(AUTHORITY)) {
            Ok(revoked) => new.revoked = Arc::new(revoked),
            Err(fault) => faults.push(fault),
        }
        if self.node.is_some() || dir.join(CERTIFICATE).exists() {
            let read = Identity::read(dir, [CERTIFICATE, PRIVATE_KEY], now);
            let renewed = read.map(|node| Self { node: Some(node), ..new.clone() }).and_then(|renewed| {
                renewed
                    .check_node(now)
                    .map(|()| renewed)
                    .map_err(|why| CredentialsError::new(&dir.join(CERTIFICATE), why))
            });
            match renewed {
                Ok(renewed) => new = renewed,
                Err(fault) => faults.push(fault),
            }
        }
        if [SERVER_CERTIFICATE, SERVER_PRIVATE_KEY].iter().any(|file| dir.join(file).exists()) {
            match Identity::read(dir, [SERVER_CERTIFICATE, SERVER_PRIVATE_KEY], now) {
                Ok(server) => new.server = Some(server),
                Err(fault) => faults.push(fault),
            }
        } else {
            new.server = None;
        }
        new
    }

    /// Whether the other nodes would take this one's calls, if they have the same authorities.
    fn check_node(&self, now: WallTime) -> Result<(), String> {
        let Some(node) = &self.node else { return Ok(()) };
        if node.description.names.is_empty() {
            return Err("it has no subject alternative name".into());
        }
        if self.revoked.name_any(&node.key.cert) {
            return Err(format!(
                "a list in {AUTHORITY} revokes it; give this host a new certificate and key"
            ));
        }
        let now = UnixTime::since_unix_epoch(Duration::from_millis(now.0));
        let verified =
            self.verifier().and_then(|it| it.verify_client_cert(&node.key.cert[0], &node.key.cert[1..], now));
        verified.map(drop).map_err(|error| {
            format!("it must be for clients as well as servers, and be signed by an authority in {AUTHORITY} ({error})")
        })
    }

    pub fn is_node(&self) -> bool {
        self.node.is_some()
    }

    /// Under the cluster's own authority, no other counts for nodes.
    fn trusted(&self) -> impl Iterator<Item = &Block> {
        let is_own = self.node.as_ref().is_some_and(|node| node.description.is_of_a_cluster);
        self.authorities.iter().filter(move |block| !is_own || block.description.is_of_a_cluster)
    }

    /// The authorities that are believed.
    pub fn authority_pem(&self) -> String {
        self.trusted().map(|block| block.pem.as_str()).collect()
    }

    /// The name that a caller's certificate must have, if its authority signs other certificates than nodes'.
    pub fn name_of_nodes(&self) -> Option<&str> {
        self.node.as_ref().filter(|node| !node.description.is_of_a_cluster)?.description.name_of_nodes()
    }

    pub(super) fn roots(&self) -> Arc<RootCertStore> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(self.trusted().map(|block| block.der.clone()));
        Arc::new(roots)
    }

    /// Takes any certificate of the authorities, whatever its name.
    pub(super) fn verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, rustls::Error> {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(self.roots(), Arc::new(provider())).build();
        verifier.map_err(|_| rustls::CertificateError::UnknownIssuer.into())
    }

    /// When each file is good. Of several authorities, it is the one that lasts longest.
    pub(crate) fn validities(&self) -> [(&'static str, Option<Validity>); 3] {
        let authority = self.trusted().map(|block| block.description.validity).max_by_key(|it| it.until);
        let [node, server] =
            [&self.node, &self.server].map(|it| it.as_ref().map(|it| it.description.validity));
        [(AUTHORITY, authority), (CERTIFICATE, node), (SERVER_CERTIFICATE, server)]
    }
}

impl Identity {
    fn read(dir: &Path, files: [&str; 2], now: WallTime) -> Result<Self, CredentialsError> {
        let [certificate_path, key_path] = files.map(|file| dir.join(file));
        let (chain, private_key_pem) = (read_blocks(&certificate_path)?, read_pem(&key_path)?);
        // The parser's own error may quote the file.
        let key = PrivateKeyDer::from_pem_slice(private_key_pem.as_bytes()).map_err(|_| {
            let is_encrypted = private_key_pem.contains("ENCRYPTED");
            CredentialsError::new(
                &key_path,
                if is_encrypted { "it has a passphrase" } else { "it holds no private key in PEM" },
            )
        })?;
        let ders = chain.iter().map(|block| block.der.clone()).collect();
        let key = CertifiedKey::from_der(ders, key, &provider()).map_err(|error| match error {
            rustls::Error::InconsistentKeys(_) => CredentialsError::new(
                &certificate_path,
                format!("its first certificate is not for the key in {}", files[1]),
            ),
            error => CredentialsError::new(&key_path, error),
        })?;
        let mut description = chain[0].description.clone();
        // It is good only as long as those between it and its authority are.
        let ends = chain.iter().map(|block| block.description.validity.until).filter(|&until| until >= now);
        description.validity.until = ends.fold(description.validity.until, Ord::min);
        if description.validity.until < now {
            return Err(CredentialsError::new(
                &certificate_path,
                "it has expired; see `ledgerline security renew`",
            ));
        }
        if now < description.validity.from {
            return Err(CredentialsError::new(&certificate_path, "it is not valid yet; check the clocks"));
        }
        let certificate_pem = chain.into_iter().map(|block| block.pem).collect();
        Ok(Self { certificate_pem, private_key_pem, key: Arc::new(key), description })
    }
}

impl PartialEq for Identity {
    fn eq(&self, other: &Self) -> bool {
        self.certificate_pem == other.certificate_pem
    }
}

/// A file that is being copied may be empty for a moment, which must not lift its revocations.
fn read_revocations(path: &Path) -> Result<Revocations, CredentialsError> {
    let pem = read_pem(path)?;
    if Description::all_in(&pem).next().is_none() {
        return Err(CredentialsError::new(path, NO_CERTIFICATE));
    }
    Revocations::of_pem(&pem)
        .ok_or_else(|| CredentialsError::new(path, "a revocation list in it is damaged or cut short"))
}

/// At least one.
fn read_blocks(path: &Path) -> Result<Vec<Block>, CredentialsError> {
    const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
    const END: &str = "-----END CERTIFICATE-----";
    let block = |text: &str| {
        let pem = format!("{BEGIN}{}{END}\n", text.split_once(END)?.0);
        let der = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
        Some(Block { description: Description::of(&der)?, pem, der })
    };
    match read_pem(path)?.split(BEGIN).skip(1).map(block).collect::<Option<Vec<_>>>() {
        Some(blocks) if blocks.is_empty() => Err(CredentialsError::new(path, NO_CERTIFICATE)),
        Some(blocks) => Ok(blocks),
        None => Err(CredentialsError::new(path, "a certificate in it is damaged or cut short")),
    }
}
