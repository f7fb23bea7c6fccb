//! The public keys of tokens, and their signatures, checked with `ring`, which TLS already uses.
//!
//! `jsonwebtoken` would otherwise bring a second cryptographic library. No shared secret is ever a key, so a token
//! cannot have a public key taken for one.

use jsonwebtoken::crypto::{CryptoProvider, JwtSigner, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::signature::{Error, Signer, Verifier};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, DecodingKeyKind};
use ring::digest::{SHA256, digest};
use ring::signature::{
    self, Ed25519KeyPair, RsaPublicKeyComponents, UnparsedPublicKey, VerificationAlgorithm,
};
use serde::Deserialize;
use serde_json::Value;

/// Tokens are issued only with EdDSA.
static PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: |_, key| {
        let pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(key.as_bytes());
        Ok(Box::new(PrivateKey(pair.map_err(|_| ErrorKind::InvalidEddsaKey)?)))
    },
    verifier_factory: |algorithm, key| Ok(Box::new(Check(*algorithm, key.clone()))),
    key_utils: KeyUtils::new_unimplemented(),
};

/// Must be called before a token is signed or verified. Only the first call does anything.
pub(crate) fn install() {
    _ = PROVIDER.install_default();
}

/// An Ed25519, RSA, P-256 or P-384 key.
#[derive(Clone, Debug)]
pub(crate) struct PublicKey {
    key: DecodingKey,
    /// The only one that it may be used with, if its publisher has named one.
    algorithm: Option<Algorithm>,
    /// Tells it from a key that takes its name.
    pub fingerprint: Fingerprint,
}

pub(crate) type Fingerprint = [u8; 32];

impl PublicKey {
    pub fn from_pem(pem: &str) -> Option<Self> {
        let readers = [DecodingKey::from_ed_pem, DecodingKey::from_ec_pem, DecodingKey::from_rsa_pem];
        Self::new(
            readers.iter().find_map(|read| read(pem.as_bytes()).ok()).filter(|_| !pem.contains("PRIVATE"))?,
        )
    }

    /// `None` if it is not for signatures that we can check.
    pub fn from_jwk(jwk: &Value) -> Option<Self> {
        let encrypts = |algorithm: &str| algorithm.starts_with("RSA") || algorithm.starts_with("ECDH");
        // Some providers publish the operations of the private half.
        let signs =
            |operations: &Vec<Value>| operations.iter().any(|name| name == "verify" || name == "sign");
        if jwk["use"] == "enc"
            || jwk["alg"].as_str().is_some_and(encrypts)
            || !jwk["key_ops"].as_array().is_none_or(signs)
        {
            return None;
        }
        let key = Self::new(DecodingKey::from_jwk(&Jwk::deserialize(jwk).ok()?).ok()?)?;
        Some(Self { algorithm: Algorithm::deserialize(&jwk["alg"]).ok(), ..key })
    }

    fn new(key: DecodingKey) -> Option<Self> {
        let (DecodingKeyKind::SecretOrDer(bytes) | DecodingKeyKind::RsaModulusExponent { n: bytes, .. }) =
            key.kind();
        let fingerprint = digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes");
        (key.family() != AlgorithmFamily::Hmac).then_some(Self { key, algorithm: None, fingerprint })
    }

    pub fn has_signed(&self, token: &str, algorithm: Algorithm) -> bool {
        install();
        let Some((signed, signature)) = token.rsplit_once('.') else { return false };
        algorithm.family() == self.key.family()
            && self.algorithm.is_none_or(|only| only == algorithm)
            && jsonwebtoken::crypto::verify(signature, signed.as_bytes(), &self.key, algorithm)
                .unwrap_or(false)
    }
}

impl PartialEq for PublicKey {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint && self.algorithm == other.algorithm
    }
}

struct PrivateKey(Ed25519KeyPair);

impl Signer<Vec<u8>> for PrivateKey {
    fn try_sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).as_ref().to_vec())
    }
}

impl JwtSigner for PrivateKey {
    fn algorithm(&self) -> Algorithm {
        Algorithm::EdDSA
    }
}

struct Check(Algorithm, DecodingKey);

impl Verifier<Vec<u8>> for Check {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), Error> {
        let rsa = match self.0 {
            Algorithm::RS256 => Some(&signature::RSA_PKCS1_2048_8192_SHA256),
            Algorithm::RS384 => Some(&signature::RSA_PKCS1_2048_8192_SHA384),
            Algorithm::RS512 => Some(&signature::RSA_PKCS1_2048_8192_SHA512),
            Algorithm::PS256 => Some(&signature::RSA_PSS_2048_8192_SHA256),
            Algorithm::PS384 => Some(&signature::RSA_PSS_2048_8192_SHA384),
            Algorithm::PS512 => Some(&signature::RSA_PSS_2048_8192_SHA512),
            _ => None,
        };
        let scheme: &dyn VerificationAlgorithm = match self.0 {
            Algorithm::EdDSA => &signature::ED25519,
            Algorithm::ES256 => &signature::ECDSA_P256_SHA256_FIXED,
            Algorithm::ES384 => &signature::ECDSA_P384_SHA384_FIXED,
            _ => rsa.ok_or_else(Error::new)?,
        };
        let outcome = match self.1.kind() {
            DecodingKeyKind::SecretOrDer(key) => {
                UnparsedPublicKey::new(scheme, key).verify(message, signature)
            }
            DecodingKeyKind::RsaModulusExponent { n, e } => {
                // Some providers publish the modulus with a zero before it.
                let n = n.strip_prefix(&[0]).unwrap_or(n);
                RsaPublicKeyComponents { n, e: e.as_slice() }.verify(
                    rsa.ok_or_else(Error::new)?,
                    message,
                    signature,
                )
            }
        };
        outcome.map_err(|_| Error::new())
    }
}

impl JwtVerifier for Check {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}
