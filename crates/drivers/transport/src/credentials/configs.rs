//! How TLS is spoken with one set of certificates: who is shown which, and who counts as a node.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CipherSuite, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, NamedGroup, ServerConfig,
    SignatureScheme, SupportedCipherSuite,
};
use security::{Description, Revocations};

use super::certificates::{Certificates, provider};

/// A node offers this protocol when it calls, so that it is shown the certificate that it trusts.
const NODE_PROTOCOL: &[u8] = b"ledgerline-node";
/// For a proxy that ends TLS, and would refuse a caller with no protocol that it knows.
const HTTP_PROTOCOL: &[u8] = b"http/1.1";

/// Who may complete a handshake on a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Callers {
    /// Only holders of a node's certificate.
    Nodes,
    /// Anyone. They must then show a token.
    Anyone,
}

/// Whose bytes a connection to another node carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Speaker {
    /// The process's own, so it shows its certificate if it has one.
    Own,
    /// A client's. No certificate is shown, since that would lend the client a node's rights.
    Client,
}

pub(super) struct Configs {
    pub certificates: Arc<Certificates>,
    pub client: Arc<ClientConfig>,
    /// The same without a certificate.
    pub bare_client: Arc<ClientConfig>,
    pub server_verifier: Arc<dyn ServerCertVerifier>,
    /// For nodes, and for anyone.
    servers: Option<[Servers; 2]>,
}

/// `rustls` exchanges keys by P-384 whenever both sides can, even if the caller has to begin again for that. It costs ten
/// times what the other curves do. So only a caller that prefers it gets it. See `journal/returning-clients.md`.
struct Servers {
    with_p384: Arc<ServerConfig>,
    without_p384: Arc<ServerConfig>,
}

impl Configs {
    pub fn new(certificates: Certificates) -> Result<Self, Error> {
        let mut provider = preferring_unlimited_ciphers();
        provider.kx_groups.sort_by_key(|group| group.name() == NamedGroup::secp384r1);
        let provider = Arc::new(provider);
        // This is for the etcd client. It fails only if one is installed already, which serves as well.
        provider.as_ref().clone().install_default().ok();
        let client =
            ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
        let authorities =
            WebPkiServerVerifier::builder_with_provider(certificates.roots(), provider.clone()).build();
        let server_verifier = Arc::new(ServerVerifier {
            authorities: authorities.or(Err(rustls::CertificateError::UnknownIssuer))?,
            revoked: certificates.revoked.clone(),
        });
        let client = client.dangerous().with_custom_certificate_verifier(server_verifier.clone());
        let mut bare_client = client.clone().with_no_client_auth();
        let Some(node) = &certificates.node else {
            let (certificates, client) = (Arc::new(certificates), Arc::new(bare_client));
            return Ok(Self {
                certificates,
                bare_client: client.clone(),
                client,
                server_verifier,
                servers: None,
            });
        };
        let mut client = client.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(node.key.clone())));
        client.alpn_protocols = vec![NODE_PROTOCOL.into(), HTTP_PROTOCOL.into()];
        bare_client.alpn_protocols.clone_from(&client.alpn_protocols);
        let server = |callers, provider: &Arc<CryptoProvider>| {
            let name = certificates.name_of_nodes().map(String::from);
            let verifier = NodeVerifier {
                authorities: certificates.verifier()?,
                revoked: certificates.revoked.clone(),
                name,
                callers,
            };
            let public = certificates.server.as_ref().filter(|_| callers == Callers::Anyone).unwrap_or(node);
            let mut config = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(Arc::new(verifier))
                .with_cert_resolver(Arc::new(Faces {
                    to_nodes: node.key.clone(),
                    to_others: public.key.clone(),
                }));
            config.ignore_client_order = true;
            // Callers come in crowds only when another node has failed, whose tickets would be of no use here.
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Ok::<_, Error>(Arc::new(config))
        };
        let mut cheap = provider.clone();
        Arc::make_mut(&mut cheap).kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
        let both = |callers| {
            Ok::<_, Error>(Servers {
                with_p384: server(callers, &provider)?,
                without_p384: server(callers, &cheap)?,
            })
        };
        let servers = Some([both(Callers::Nodes)?, both(Callers::Anyone)?]);
        let (client, bare_client) = (Arc::new(client), Arc::new(bare_client));
        Ok(Self { certificates: Arc::new(certificates), client, bare_client, server_verifier, servers })
    }

    pub fn server(&self, callers: Callers, hello: &ClientHello) -> Option<Arc<ServerConfig>> {
        use NamedGroup::{X25519, secp256r1, secp384r1};
        let [nodes, anyone] = self.servers.as_ref()?;
        let servers = if callers == Callers::Nodes { nodes } else { anyone };
        let mut offered = hello.named_groups().unwrap_or_default().iter();
        let preferred = offered.find(|group| [X25519, secp256r1, secp384r1].contains(group));
        Some(if preferred == Some(&secp384r1) { &servers.with_p384 } else { &servers.without_p384 }.clone())
    }
}

/// TLS 1.2 cannot change its keys, so with AES a connection is ended after 2^24 records, which a busy one sends in hours.
/// ChaCha20 has no such limit.
fn preferring_unlimited_ciphers() -> CryptoProvider {
    let mut provider = provider();
    provider.cipher_suites.sort_by_key(|suite| match suite {
        SupportedCipherSuite::Tls12(suite) => suite.common.confidentiality_limit < u64::MAX,
        SupportedCipherSuite::Tls13(suite) => {
            suite.common.suite == CipherSuite::TLS13_CHACHA20_POLY1305_SHA256
        }
    });
    provider
}

#[derive(Debug)]
struct Faces {
    to_nodes: Arc<CertifiedKey>,
    to_others: Arc<CertifiedKey>,
}

impl ResolvesServerCert for Faces {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_node =
            hello.alpn().is_some_and(|mut offered| offered.any(|protocol| protocol == NODE_PROTOCOL));
        Some(if is_node { &self.to_nodes } else { &self.to_others }.clone())
    }
}

/// Lets a caller show a node's certificate, and no other. So whoever has shown one is a node.
#[derive(Debug)]
struct NodeVerifier {
    authorities: Arc<dyn ClientCertVerifier>,
    revoked: Arc<Revocations>,
    name: Option<String>,
    callers: Callers,
}

impl ClientCertVerifier for NodeVerifier {
    fn client_auth_mandatory(&self) -> bool {
        self.callers == Callers::Nodes
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.authorities.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.authorities.verify_client_cert(certificate, intermediates, now)?;
        check_unrevoked(&self.revoked, intermediates.iter().chain([certificate]))?;
        match &self.name {
            Some(name) if !Description::of(certificate).is_some_and(|it| it.names.contains(name)) => {
                Err(Error::General(format!("the certificate is no node's, since it lacks the name {name}")))
            }
            Some(_) | None => Ok(verified),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authorities.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authorities.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authorities.supported_verify_schemes()
    }
}

pub(super) fn check_unrevoked<'a>(
    revoked: &Revocations,
    chain: impl IntoIterator<Item = &'a CertificateDer<'a>>,
) -> Result<(), Error> {
    if revoked.name_any(chain) { Err(rustls::CertificateError::Revoked.into()) } else { Ok(()) }
}

/// Judges whoever is called as usual, and then by the revocation lists.
#[derive(Debug)]
struct ServerVerifier {
    authorities: Arc<WebPkiServerVerifier>,
    revoked: Arc<Revocations>,
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified =
            self.authorities.verify_server_cert(certificate, intermediates, name, ocsp_response, now)?;
        check_unrevoked(&self.revoked, intermediates.iter().chain([certificate]))?;
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authorities.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authorities.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authorities.supported_verify_schemes()
    }
}
