//! Who may do what, without I/O.
//!
//! Nodes prove themselves to each other with certificates of the cluster's own authority. Clients bring a
//! signed token. It lists their rights, or has claims that give them, and administrators may grant its subject more.
//! A broker holds all of that in memory, so a login asks nobody. Whatever is not given is denied.

#![warn(missing_docs)]

mod certificates;
mod examined;
mod http;
mod provider;
mod revocations;
mod rights;
mod signatures;
mod token;

pub use certificates::{Authority, Description, KeyPair, Validity};
pub use examined::Examined;
pub use http::{Need, need_of};
pub use provider::{Provider, PublishedKeys};
pub use records::ProviderKeys;
pub use revocations::Revocations;
pub use rights::{Grant, Holding, Right, Rights};
pub use token::{OwnKeys, Pass, TokenError, TokenKeys, bare_token, claimed_subject, issue};
