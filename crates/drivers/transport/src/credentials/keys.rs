//! Following the folder of token keys. To remove a key is the only way to revoke its tokens, so nothing may keep one
//! trusted whose file does not vouch for it.

use std::fs;
use std::path::{Path, PathBuf};

use security::TokenKeys;

use super::files::{CredentialsError, TOKEN_KEYS, read_pem};

pub struct KeyFiles {
    dir: PathBuf,
    /// The name and the text of each key that the last reading found.
    found: Vec<(String, String)>,
}

impl KeyFiles {
    pub fn open(credentials: &Path) -> Result<Self, CredentialsError> {
        let files = Self { dir: credentials.join(TOKEN_KEYS), found: Vec::new() };
        files.names().map(|_| files)
    }

    /// The keys to trust now. One whose file or folder cannot be read is kept for this reading only, since it may be
    /// in the middle of being copied.
    pub fn reload(&mut self, faults: &mut Vec<CredentialsError>) -> TokenKeys {
        let (mut keys, mut spared) = (TokenKeys::default(), std::mem::take(&mut self.found));
        match self.names() {
            Err(fault) => faults.push(fault),
            Ok(names) => {
                spared.retain(|(name, _)| names.contains(name));
                for name in names {
                    let path = self.dir.join(format!("{name}.pem"));
                    let trust = |pem: String| {
                        keys.trust(&name, &pem).map(|()| pem).map_err(|why| CredentialsError::new(&path, why))
                    };
                    match read_pem(&path).and_then(trust) {
                        Ok(pem) => {
                            spared.retain(|(other, _)| *other != name);
                            self.found.push((name, pem));
                        }
                        Err(fault) => faults.push(fault),
                    }
                }
            }
        }
        for (name, pem) in spared {
            keys.trust(&name, &pem).expect("it was read before");
        }
        keys
    }

    /// Hidden files are left by editors, by copies from a Mac, and by Kubernetes.
    fn names(&self) -> Result<Vec<String>, CredentialsError> {
        let files = fs::read_dir(&self.dir).map_err(|error| CredentialsError::new(&self.dir, error))?;
        let name = |file: fs::DirEntry| Some(file.file_name().to_str()?.strip_suffix(".pem")?.to_owned());
        Ok(files.map_while(Result::ok).filter_map(name).filter(|name| !name.starts_with('.')).collect())
    }
}

#[cfg(test)]
mod tests {
    use ledger::WallTime;
    use security::{KeyPair, Rights};

    use super::*;

    #[test]
    fn no_fault_in_the_folder_keeps_a_key_trusted() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, pairs) = (dir.path().join(TOKEN_KEYS), [(); 3].map(|()| KeyPair::for_tokens().unwrap()));
        let put = |name: &str, text: &str| fs::write(folder.join(name), text).unwrap();
        fs::create_dir(&folder).unwrap();
        let mut files = KeyFiles::open(dir.path()).unwrap();
        let mut trusted = || {
            let mut faults = Vec::new();
            let keys = files.reload(&mut faults);
            let token = |n: usize| {
                security::issue("a", Rights::default(), WallTime(9000), &n.to_string(), &pairs[n].private)
            };
            ([0, 1, 2].map(|n| keys.verify(token(n).unwrap().as_bytes(), WallTime(0)).is_ok()), faults.len())
        };
        put("0.pem", &pairs[0].public);
        put("1.pem", &pairs[1].public);
        put("._2.pem", "\0\u{5}");
        assert_eq!(trusted(), ([true, true, false], 0));

        put("notes.pem", "no key");
        put("2.pem", &pairs[2].public);
        fs::remove_file(folder.join("0.pem")).unwrap();
        assert_eq!(trusted(), ([false, true, true], 1));

        put("1.pem", "");
        assert_eq!([trusted(), trusted()], [([false, true, true], 2), ([false, false, true], 2)]);
        fs::remove_dir_all(&folder).unwrap();
        assert_eq!([trusted(), trusted()], [([false, false, true], 1), ([false; 3], 1)]);
    }
}
