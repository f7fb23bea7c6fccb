//! The certificates that standard revocation lists name.
//!
//! The lists stand beside the authorities, in a file that the operator vouches for. So no list's signature or age is
//! checked, and all of them count: a check of one list for each issuer's name would miss a newer one that was appended,
//! and fail while two authorities of one name take turns.

use std::collections::BTreeSet;

use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

const BEGIN: &str = "-----BEGIN X509 CRL-----";
const END: &str = "-----END X509 CRL-----";
const RANDOM_SERIAL_BYTES_MIN: usize = 7;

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

    /// The serial numbers for a program that ignores issuers. An authority that counts has the same short ones as another.
    /// So those are only from the issuer of this `chain` in DER, and never that of one of its authorities.
    pub fn serials_beside(&self, chain: &[impl AsRef<[u8]>]) -> BTreeSet<Vec<u8>> {
        let chain: Vec<_> =
            chain.iter().filter_map(|der| Some(X509Certificate::from_der(der.as_ref()).ok()?.1)).collect();
        let own_issuer = chain.first().map(|own| own.issuer().to_string());
        let is_unmistakable = |(serial, issuer): &&(Vec<u8>, String)| {
            serial.len() >= RANDOM_SERIAL_BYTES_MIN
                || (Some(issuer) == own_issuer.as_ref()
                    && chain.iter().skip(1).all(|other| other.serial.to_bytes_be() != *serial))
        };
        self.0.iter().filter(is_unmistakable).map(|(serial, _)| serial.clone()).collect()
    }

    /// Whether [`Self::serials_beside`] leaves none out.
    pub fn are_all_told_beside(&self, chain: &[impl AsRef<[u8]>]) -> bool {
        self.serials_beside(chain) == self.serials()
    }

    /// Of whatever issuer.
    pub fn serials(&self) -> BTreeSet<Vec<u8>> {
        self.0.iter().map(|(serial, _)| serial.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn certificate(serial: u64) -> Vec<u8> {
        let mut params = rcgen::CertificateParams::default();
        params.distinguished_name.push(rcgen::DnType::CommonName, "issuing");
        params.serial_number = Some(serial.into());
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
        params.self_signed(&key).unwrap().der().to_vec()
    }

    #[test]
    fn a_list_that_etcd_cannot_enforce_is_known_for_that() {
        let is_told = |issuer: &str| {
            Revocations([(vec![4], issuer.into())].into())
                .are_all_told_beside(&[certificate(2), certificate(1)])
        };
        assert_eq!(["CN=issuing", "CN=root"].map(is_told), [true, false]);
    }

    #[test]
    fn no_number_is_passed_on_that_a_sound_chain_may_have() {
        let listed = [
            (vec![1], "CN=issuing"),
            (vec![3], "CN=issuing"),
            (vec![4], "CN=root"),
            (vec![5; 16], "CN=root"),
        ];
        let revoked = Revocations(listed.map(|(serial, issuer)| (serial, issuer.into())).into());
        assert_eq!(revoked.serials_beside(&[certificate(2), certificate(1)]), [vec![3], vec![5; 16]].into());
    }
}
