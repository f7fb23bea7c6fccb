//! Making and reading the cluster's certificates and token keys.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ledger::WallTime;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, ExtendedKeyUsagePurpose,
    IsCa, Issuer, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PKCS_ED25519, RevokedCertParams,
};
use time::OffsetDateTime;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate, X509Name};

const AUTHORITY_NAME: &str = "Ledgerline cluster authority";

/// From when until when a certificate is good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    /// Its first moment.
    pub from: WallTime,
    /// Its last moment.
    pub until: WallTime,
}

impl Validity {
    fn apply(self, params: &mut CertificateParams) -> Result<(), rcgen::Error> {
        let date = |time: WallTime| {
            OffsetDateTime::from_unix_timestamp((time.0 / 1000) as i64).or(Err(rcgen::Error::Time))
        };
        (params.not_before, params.not_after) = (date(self.from)?, date(self.until)?);
        Ok(())
    }
}

/// What a certificate says of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// When it is good.
    pub validity: Validity,
    /// The host names and addresses that it is for, in order.
    pub names: Vec<String>,
    /// Whether it is, or was signed by, an authority that [`Authority::create`] made, which signs only nodes.
    pub is_of_a_cluster: bool,
    /// What a revocation list calls it.
    pub serial: Vec<u8>,
    /// A renewal keeps this.
    pub public_key: Vec<u8>,
}

impl Description {
    /// `None` if this is no certificate in DER.
    pub fn of(der: &[u8]) -> Option<Self> {
        let (_, certificate) = X509Certificate::from_der(der).ok()?;
        let [from, until] = [certificate.validity().not_before, certificate.validity().not_after]
            .map(|time| WallTime(time.timestamp().max(0) as u64 * 1000));
        let name = |name: &GeneralName| match *name {
            GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
            GeneralName::IPAddress(bytes) => {
                let address = <[u8; 4]>::try_from(bytes)
                    .map(IpAddr::from)
                    .or(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
                address.ok().map(|address| address.to_string())
            }
            _ => None,
        };
        let listed = certificate.subject_alternative_name().ok()?;
        let names = listed.iter().flat_map(|listed| &listed.value.general_names).filter_map(name).collect();
        let is_ours =
            |issuer: &X509Name| issuer.iter_common_name().any(|name| name.as_str() == Ok(AUTHORITY_NAME));
        Some(Self {
            validity: Validity { from, until },
            names,
            is_of_a_cluster: is_ours(certificate.issuer()),
            serial: certificate.serial.to_bytes_be(),
            public_key: certificate.public_key().raw.to_vec(),
        })
    }

    /// That of the first certificate in this text.
    pub fn of_pem(pem: &str) -> Option<Self> {
        Self::of(&x509_parser::pem::parse_x509_pem(pem.as_bytes()).ok()?.1.contents)
    }

    /// Those of all the certificates in this text.
    pub fn all_in(pem: &str) -> impl Iterator<Item = Self> {
        x509_parser::pem::Pem::iter_from_buffer(pem.as_bytes())
            .filter_map(|block| Self::of(&block.ok()?.contents))
    }

    /// The name that a caller's certificate must share with this one, to be a node's. A company's authority signs
    /// other services too, and many of those are also for loopback.
    pub fn name_of_nodes(&self) -> Option<&str> {
        let is_loopback =
            |name: &&String| *name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        self.names.iter().find(|name| !is_loopback(name)).or(self.names.first()).map(String::as_str)
    }
}

/// Both halves as PEM. The public one is a certificate, or a bare key for tokens.
pub struct KeyPair {
    /// The half that may be handed out.
    pub public: String,
    /// The half that must stay secret.
    pub private: String,
}

impl KeyPair {
    /// Makes a new Ed25519 key for signing tokens.
    pub fn for_tokens() -> Result<Self, rcgen::Error> {
        let key = rcgen::KeyPair::generate_for(&PKCS_ED25519)?;
        Ok(Self { public: key.public_key_pem(), private: key.serialize_pem() })
    }
}

/// Every handshake signs with a host's key, and its caller checks that and the authority's. With the library's choice,
/// P-384, both cost over ten times as much. See `journal/returning-clients.md`.
fn new_key() -> Result<rcgen::KeyPair, rcgen::Error> {
    rcgen::KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

/// The cluster's own certificate authority. Whatever it signs is trusted as a node.
pub struct Authority(Issuer<'static, rcgen::KeyPair>);

impl Authority {
    /// Makes the key and the self-signed certificate of a new authority.
    pub fn create(validity: Validity) -> Result<KeyPair, rcgen::Error> {
        let (key, mut params) = (new_key()?, Self::params());
        validity.apply(&mut params)?;
        Ok(KeyPair { public: params.self_signed(&key)?.pem(), private: key.serialize_pem() })
    }

    /// The authority whose private key [`Self::create`] made earlier.
    pub fn from_private_key(pem: &str) -> Result<Self, rcgen::Error> {
        Ok(Self(Issuer::new(Self::params(), rcgen::KeyPair::from_pem(pem)?)))
    }

    /// A certificate for the nodes of one host, which serve and also call each other. It is for the private
    /// key `kept`, or else for a new one.
    pub fn certify(
        &self,
        host: &str,
        aliases: &[&str],
        validity: Validity,
        kept: Option<&str>,
    ) -> Result<KeyPair, rcgen::Error> {
        // Nodes and tools on the host itself reach its ports by loopback.
        let mut params = CertificateParams::new(Vec::from_iter(
            [host, "localhost", "127.0.0.1"].iter().chain(aliases).map(|&name| name.into()),
        ))?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        validity.apply(&mut params)?;
        // rcgen would derive it from the key, which a renewal keeps.
        let seed = ring::digest::digest(&ring::digest::SHA256, format!("{host} {validity:?}").as_bytes());
        params.serial_number = Some(seed.as_ref()[..16].to_vec().into());
        let key = kept.map_or_else(new_key, rcgen::KeyPair::from_pem)?;
        Ok(KeyPair { public: params.signed_by(&key, &self.0)?.pem(), private: key.serialize_pem() })
    }

    /// A revocation list in PEM, which never needs a renewal.
    pub fn revoke(&self, serials: BTreeSet<Vec<u8>>) -> Result<String, rcgen::Error> {
        let params = Self::params();
        let entry = |serial: Vec<u8>| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: params.not_before,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: params.not_before,
            next_update: params.not_after,
            crl_number: (serials.len() as u64 + 1).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.into_iter().map(entry).collect(),
            key_identifier_method: params.key_identifier_method,
        };
        list.signed_by(&self.0)?.pem()
    }

    /// One that nobody trusts.
    pub fn nobodys() -> Result<Self, rcgen::Error> {
        Ok(Self(Issuer::new(Self::params(), new_key()?)))
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, AUTHORITY_NAME);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        params
    }
}
