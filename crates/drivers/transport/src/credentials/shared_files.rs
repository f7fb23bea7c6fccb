//! The certificates in use, as files for etcd.
//!
//! etcd reads its certificate at every handshake. From the folder itself it would pass over a block behind a byte-order
//! mark, and meet a renewal half done. These files are in memory, so that no key is copied to a disk.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{DupFlags, dup3};
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use security::Authority;

use super::certificates::Certificates;

pub struct SharedFiles {
    /// This process's folder in /proc.
    process: PathBuf,
    /// See [`Self::paths`].
    files: [OwnedFd; 3],
}

impl SharedFiles {
    pub(super) fn new(certificates: &Certificates) -> io::Result<Self> {
        Ok(Self { process: std::fs::canonicalize("/proc/self")?, files: files_of(certificates)? })
    }

    /// Each path leads to its new contents in one step.
    pub(super) fn update(&mut self, certificates: &Certificates) -> io::Result<()> {
        for (new, old) in files_of(certificates)?.iter().zip(&mut self.files) {
            dup3(new, old, DupFlags::CLOEXEC)?;
        }
        Ok(())
    }

    /// Those of the authorities, of the certificate with its key, and of the revocation list.
    pub fn paths(&self) -> [PathBuf; 3] {
        self.files.each_ref().map(|file| self.process.join(format!("fd/{}", file.as_raw_fd())))
    }
}

/// Whether the list in these files has every serial number that is revoked.
pub(super) fn enforce_every_revocation(certificates: &Certificates) -> bool {
    certificates.node.as_ref().is_none_or(|node| certificates.revoked.are_all_told_beside(&node.key.cert))
}

fn files_of(certificates: &Certificates) -> io::Result<[OwnedFd; 3]> {
    let node = certificates.node.as_ref().ok_or_else(|| io::Error::other("only a node has a certificate"))?;
    let file_with = |bytes: &[u8]| {
        let mut file = File::from(memfd_create("certificates", MemfdFlags::CLOEXEC)?);
        file.write_all(bytes).map(|()| OwnedFd::from(file))
    };
    // etcd takes exactly one list, and reads only its serial numbers.
    let list = Authority::nobodys()
        .and_then(|signer| signer.revoke(certificates.revoked.serials_beside(&node.key.cert)))
        .map_err(io::Error::other)?;
    let list = CertificateRevocationListDer::from_pem_slice(list.as_bytes()).map_err(io::Error::other)?;
    Ok([
        file_with(certificates.authority_pem().as_bytes())?,
        file_with(format!("{}{}", node.certificate_pem, node.private_key_pem).as_bytes())?,
        file_with(&list)?,
    ])
}
