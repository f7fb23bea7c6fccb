//! A file of keys, as `aws configure` writes it or as a shell would read it.
//!
//! Keys are rotated and tokens expire, so the file is read again while it is in use.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

use crate::error::Error;

const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct KeyFile {
    path: PathBuf,
    /// The last good keys, and when the file was last tried.
    last: Mutex<(Arc<AwsCredential>, Instant)>,
}

impl KeyFile {
    pub fn open(path: &Path) -> Result<Self, Error> {
        Ok(Self { path: path.into(), last: Mutex::new((read(path)?.into(), Instant::now())) })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (keys, tried_at) = &mut *self.last.lock().expect("nothing panics with this lock held");
        if tried_at.elapsed() >= READ_EVERY {
            *tried_at = Instant::now();
            match read(&self.path) {
                Ok(new) => *keys = new.into(),
                // Somebody may be writing it.
                Err(cause) => tracing::warn!(%cause, "the bucket's last keys stay in use"),
            }
        }
        Ok(keys.clone())
    }
}

fn read(file: &Path) -> Result<AwsCredential, Error> {
    let text = fs::read_to_string(file).map_err(|error| error.to_string());
    text.and_then(|text| parse(&text)).map_err(|reason| Error::Keys { file: file.to_owned(), reason })
}

fn parse(text: &str) -> Result<AwsCredential, String> {
    let required = |name| value_of(name, text)?.ok_or_else(|| format!("it has no line `{name} = ...`"));
    Ok(AwsCredential {
        key_id: required("aws_access_key_id")?,
        secret_key: required("aws_secret_access_key")?,
        token: value_of("aws_session_token", text)?,
    })
}

fn value_of(wanted: &str, text: &str) -> Result<Option<String>, String> {
    let mut found = None;
    for (name, value) in text.trim_start_matches('\u{feff}').lines().filter_map(|line| line.split_once('=')) {
        let (name, value) =
            (name.trim().trim_start_matches("export "), value.trim().trim_matches(['"', '\'']));
        if !name.eq_ignore_ascii_case(wanted) || value.is_empty() {
            continue;
        }
        if !value.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!("its {wanted} has a space or another character that no key has"));
        }
        if found.replace(value.to_owned()).is_some() {
            return Err(format!("it has more than one {wanted}; give a file with only one profile"));
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_read_however_the_file_was_saved() {
        for text in [
            "[default]\naws_access_key_id = id\n# aws_access_key_id = old\naws_secret_access_key = a/b=\n",
            "\u{feff}export AWS_ACCESS_KEY_ID='id'\r\nAWS_SECRET_ACCESS_KEY=\"a/b=\"",
        ] {
            let keys = parse(text).unwrap();
            assert_eq!((&*keys.key_id, &*keys.secret_key, keys.token), ("id", "a/b=", None));
        }
    }

    #[test]
    fn a_missing_key_or_a_second_profile_is_refused() {
        assert!(parse("").unwrap_err().contains("aws_access_key_id"));
        assert!(parse("aws_access_key_id=a\naws_secret_access_key=").unwrap_err().contains("secret"));
        assert!(parse("aws_access_key_id=a\n[b]\naws_access_key_id=b").unwrap_err().contains("one profile"));
    }
}
