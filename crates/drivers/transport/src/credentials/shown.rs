//! Finding out which certificate a port shows, for a program that calls it without judging that.

use rustls::pki_types::CertificateDer;
use rustls::{CertificateError, Error};
use tokio_rustls::TlsConnector;

use super::Credentials;

/// What a port has shown in a handshake.
pub enum Shown {
    /// A chain that was sound then.
    Chain(Vec<CertificateDer<'static>>),
    /// One that was revoked already.
    Revoked,
}

impl Credentials {
    /// Makes a handshake with `host:port`. `None` if that fails for any other reason than a revocation.
    pub async fn shown_at(&self, address: &str) -> Option<Shown> {
        let (config, name) = self.client(address, super::Speaker::Own).ok()?;
        // A session that is resumed shows no certificate.
        let mut config = (*config).clone();
        config.resumption = rustls::client::Resumption::disabled();
        let stream = crate::names::connect(address).await.ok()?;
        match TlsConnector::from(std::sync::Arc::new(config)).connect(name, stream).await {
            Ok(stream) => Some(Shown::Chain(stream.get_ref().1.peer_certificates()?.to_vec())),
            Err(error) => {
                let cause = error.get_ref()?.downcast_ref::<Error>()?;
                (*cause == Error::InvalidCertificate(CertificateError::Revoked)).then_some(Shown::Revoked)
            }
        }
    }

    /// Whether the lists in use name what was shown.
    pub fn has_revoked(&self, shown: &Shown) -> bool {
        match shown {
            Shown::Chain(chain) => self.check_unrevoked(chain).is_err(),
            Shown::Revoked => true,
        }
    }
}
