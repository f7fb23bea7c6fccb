//! The certificates that standard revocation lists name.
//!
//! The lists stand beside the authorities, in a file that the operator vouches for. So no list's signature or age is
//! checked, and all of them count: a check of one list for each issuer's name would miss a newer one that was appended,
//! and fail while two authorities of one name take turns.

use std::collections::BTreeSet;

use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

const BEGIN: &str = "-----BEGIN X509 CRL-----";
const END: &str = "-----END X509 CRL-----";

/// Serial numbers, each with the name of its issuer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revocations(BTreeSet<(Vec<u8>, String)>);

impl Revocations {
    /// Takes a text in PEM apart, into its lists and the rest. `None` if a list is cut short.
    pub fn split(pem: &str) -> Option<(Vec<String>, String)> {
        let mut parts = pem.split(BEGIN);
        let (mut lists, mut rest) = (Vec::new(), parts.next()?.to_owned());
        for part in parts {
            let (list, after) = part.split_once(END)?;
            lists.push(format!("{BEGIN}{list}{END}\n"));
            rest.push_str(after.trim_start());
        }
        Some((lists, rest))
    }

    /// What all the lists in this text name. `None` if one is damaged.
    pub fn of_pem(pem: &str) -> Option<Self> {
        let mut all = BTreeSet::new();
        for list in Self::split(pem)?.0 {
            let (_, block) = x509_parser::pem::parse_x509_pem(list.as_bytes()).ok()?;
            let (_, list) = CertificateRevocationList::from_der(&block.contents).ok()?;
            let issuer = list.issuer().to_string();
            all.extend(
                list.iter_revoked_certificates().map(|entry| (entry.serial().to_bytes_be(), issuer.clone())),
            );
        }
        Some(Self(all))
    }

    /// Whether any of these certificates in DER is revoked.
    pub fn name_any(&self, chain: impl IntoIterator<Item = impl AsRef<[u8]>>) -> bool {
        !self.0.is_empty()
            && chain.into_iter().any(|der| {
                X509Certificate::from_der(der.as_ref()).ok().is_none_or(|(_, certificate)| {
                    self.0.contains(&(certificate.serial.to_bytes_be(), certificate.issuer().to_string()))
                })
            })
    }

    /// Whether it names a certificate that `earlier` does not.
    pub fn exceed(&self, earlier: &Self) -> bool {
        !self.0.is_subset(&earlier.0)
    }

    /// Of whatever issuer.
    pub fn serials(&self) -> BTreeSet<Vec<u8>> {
        self.0.iter().map(|(serial, _)| serial.clone()).collect()
    }
}
