//! Checks the shape of the workspace by reading its sources.
//!
//! The compiler forbids a circle of crates, but not a deciding crate that reads the clock, nor a circle of files
//! within one crate. `docs/internals/architecture.md` says that there are none, and these checks keep that true.

#![warn(missing_docs)]

mod circles;
mod layers;
mod source;
mod workspace;

use std::path::Path;

/// Every breach of the rules in the workspace at `root`, one sentence each, in order.
pub fn breaches(root: &Path) -> Vec<String> {
    let crates = workspace::crates(root);
    let mut breaches = Vec::new();
    for member in crates.iter().filter(|member| member.layer != workspace::Layer::Checks) {
        let source = source::Source::read(&member.folder.join("src"));
        breaches.extend(layers::upward_imports(member, &crates));
        breaches.extend(layers::input_and_output(member, &source));
        breaches.extend(circles::circles(&member.name, &source));
    }
    breaches.sort();
    breaches.dedup();
    breaches
}
