//! Who may do what, without I/O.
//!
//! Nodes prove themselves to each other with certificates of the cluster's own authority. Clients bring a
//! signed token that lists their rights, so a broker needs no list of users, and asks nobody. Whatever a
//! token does not list is denied.

#![warn(missing_docs)]

mod certificates;
mod http;
mod provider;
mod rights;
mod signatures;
mod token;

pub use certificates::{Authority, Description, KeyPair, Validity};
pub use http::{Need, need_of};
pub use provider::{Provider, PublishedKeys};
pub use rights::{Grant, Right, Rights};
pub use token::{OwnKeys, Pass, TokenError, TokenKeys, bare_token, issue};
