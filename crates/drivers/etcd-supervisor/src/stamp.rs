//! The file that names the format of a member's directory.
//!
//! A member sets aside a directory on which etcd will not run, and refills it from the others. This check comes
//! first, so that another build's directory is never treated in that way.

use std::fs;
use std::io::ErrorKind;

use formats::MEMBER_DIRECTORY;

use crate::{Config, Error};

const FILE: &str = "format";
/// Any intact copy of the line will do.
const COPIES: usize = 32;

/// Fails if another build wrote the directory. Otherwise it makes sure that the directory has the file.
pub(super) fn establish(config: &Config) -> Result<(), Error> {
    let unusable = |error| Error::DataDir(config.data_dir.clone(), error);
    let found = match fs::read(config.data_dir.join(FILE)) {
        Ok(contents) => MEMBER_DIRECTORY.stamped_version(&contents),
        // Version 1 had no such file.
        Err(error) if error.kind() == ErrorKind::NotFound => config.etcd_dir().exists().then_some(1),
        Err(error) => return Err(unusable(error)),
    };
    match found {
        Some(version) => {
            MEMBER_DIRECTORY.check(version).map_err(|cause| Error::Unreadable(config.data_dir.clone(), cause))
        }
        None => durable::write(&config.data_dir.join(FILE), MEMBER_DIRECTORY.stamp().repeat(COPIES))
            .map_err(unusable),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Report, absence};

    #[test]
    fn golden_member() {
        let mut golden = golden::Golden::new(MEMBER_DIRECTORY, "stamp");
        golden.value(format!("each line of the file `{FILE}`"), MEMBER_DIRECTORY.stamp());
        golden.check();

        let mut golden = golden::Golden::new(formats::NODE_API, "member");
        golden.heading("GET /member");
        golden.json::<Report>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.heading(&format!("GET {}", absence::PATH));
        golden.json::<Option<absence::Names>>(transport::json::encode, |json| {
            transport::json::decode(json).unwrap()
        });
        golden.check();
    }
}
