//! The file that says which member a directory belongs to, so that a copy of it is never run as that member.
//!
//! etcd keeps its own identity and the other members' addresses in its data. Started on a copy, it calls those
//! members and is taken for the original, which costs them their quorum and lets two Raft logs meet.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;

use ledger::ClusterId;

use crate::release::Release;
use crate::{Config, Error};

const FILE: &str = "origin";
/// It lies among etcd's own files, so that it goes wherever they go.
const CLUSTER_FILE: &str = "etcd/cluster";
/// The blank cluster that the same Raft log held until a rebuild or a restore filled it.
const FORMER_CLUSTER_FILE: &str = "etcd/former-cluster";
/// The other members that have [moved](crate::moves), each as `NAME=HOST:PORT`.
const MOVES_FILE: &str = "etcd/moves";
/// The release of etcd that has last served there.
const RELEASE_FILE: &str = "etcd/release";
/// Stands for the peer URL once the directory has been served as a copy, and has left its cluster for good.
const COPY: &str = "copy";

/// Fails if the directory was written by a member at another address. Otherwise it records this start's.
pub(crate) fn establish(config: &Config, has_others: bool) -> Result<(), Error> {
    let dir = || config.data_dir.clone();
    let unusable = |error| Error::DataDir(dir(), error);
    let found = match fs::read(config.data_dir.join(FILE)) {
        Ok(contents) => decode(&contents),
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        Err(error) => return Err(unusable(error)),
    };
    let has_data = config.etcd_dir().exists();
    let here = if config.copy { COPY.to_owned() } else { config.peer_url() };
    match found {
        _ if config.copy && has_others => Err(Error::CopyAmongMembers),
        _ if config.copy && !has_data => Err(Error::NothingCopied(dir())),
        Some(origin) if origin == here => Ok(()),
        Some(origin) if has_data && origin == COPY => Err(Error::WasCopy(dir())),
        Some(origin) if has_data && !config.copy => Err(Error::OtherMember { dir: dir(), origin, here }),
        // A store of one member has nobody to call, so it may move.
        None if !has_others && !config.copy => Ok(()),
        Some(_) | None => durable::write(&config.data_dir.join(FILE), encode(&here)).map_err(unusable),
    }
}

/// The cluster whose metadata the directory has served. To etcd, two clusters with the same addresses look alike.
pub(crate) fn cluster(config: &Config) -> Option<String> {
    decode(&fs::read(config.data_dir.join(CLUSTER_FILE)).ok()?)
}

pub(crate) fn note_cluster(config: &Config, id: ClusterId) -> io::Result<()> {
    match cluster(config) {
        Some(noted) if noted == id.to_string() => return Ok(()),
        Some(former) => durable::write(&config.data_dir.join(FORMER_CLUSTER_FILE), encode(&former))?,
        None => {}
    }
    durable::write(&config.data_dir.join(CLUSTER_FILE), encode(&id.to_string()))
}

pub(crate) fn former_cluster(config: &Config) -> Option<String> {
    decode(&fs::read(config.data_dir.join(FORMER_CLUSTER_FILE)).ok()?)
}

pub(crate) fn moves(config: &Config) -> BTreeMap<String, String> {
    let contents = fs::read(config.data_dir.join(MOVES_FILE)).unwrap_or_default();
    let lines = contents.split_inclusive(|&byte| byte == b'\n').filter_map(decode);
    lines
        .filter_map(|line| line.rsplit_once('=').map(|(name, address)| (name.into(), address.into())))
        .collect()
}

pub(crate) fn note_moves(config: &Config, moved: &BTreeMap<String, String>) -> io::Result<()> {
    if moves(config) == *moved {
        return Ok(());
    }
    let lines = moved.iter().map(|(name, address)| encode(&format!("{name}={address}")));
    durable::write(&config.data_dir.join(MOVES_FILE), lines.collect::<String>())
}

pub(crate) fn release(config: &Config) -> Option<Release> {
    Release::parse(&decode(&fs::read(config.data_dir.join(RELEASE_FILE)).ok()?)?)
}

/// Call it before that release first runs on the data.
pub(crate) fn note_release(config: &Config, new: Release) -> io::Result<()> {
    if release(config) == Some(new) {
        return Ok(());
    }
    fs::DirBuilder::new().recursive(true).mode(0o700).create(config.etcd_dir())?;
    durable::write(&config.data_dir.join(RELEASE_FILE), encode(&new.to_string()))
}

fn encode(origin: &str) -> String {
    format!("{:08x} {origin}\n", crc32c::crc32c(origin.as_bytes()))
}

/// `None` if the file is damaged, which must not keep a member from starting.
fn decode(contents: &[u8]) -> Option<String> {
    let line = str::from_utf8(contents).ok()?;
    let (_, origin) = line.trim_end().split_once(' ')?;
    (encode(origin) == line).then(|| origin.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_origin() {
        let mut golden = golden::Golden::new(formats::MEMBER_DIRECTORY, "origin");
        for origin in ["https://meta1:7002", COPY] {
            let line = encode(origin);
            assert_eq!(decode(line.as_bytes()).as_deref(), Some(origin));
            assert_eq!(decode(line.replace('p', "q").as_bytes()), None);
            golden.value(format!("the file `{FILE}`"), line);
        }
        golden.value(format!("the file `{CLUSTER_FILE}`"), encode(&ClusterId(1).to_string()));
        golden.value(format!("the file `{RELEASE_FILE}`"), encode(&Release::OLDEST.to_string()));
        golden.value(format!("the file `{FORMER_CLUSTER_FILE}`"), encode(&ClusterId(2).to_string()));
        golden.value(format!("each line of the file `{MOVES_FILE}`"), encode("meta3=meta4:7001"));
        golden.check();
    }
}
