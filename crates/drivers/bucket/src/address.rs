//! The URL that says where a bucket is and how to log in.
//!
//! It holds no secret, so it may be logged. It must name its credentials: left to itself, the library would ask the
//! cloud's metadata address for some.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use object_store::path::Path;
use serde::Deserialize;
use url::Url;

use crate::error::Error;

/// `s3://BUCKET/PREFIX?credentials=FILE&region=REGION&endpoint=URL`, or `file:///DIRECTORY`. With
/// `credentials=ambient`, the keys come from the `AWS_` variables or from the machine's role.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    url: Box<str>,
    pub(crate) place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    Directory(PathBuf),
    S3(Box<S3>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct S3 {
    pub bucket: String,
    pub prefix: Path,
    pub credentials: Credentials,
    pub region: Option<String>,
    pub endpoint: Option<Url>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Credentials {
    File(PathBuf),
    Ambient,
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let url = Url::parse(text).map_err(|error| wrong(format!("is no URL ({error})")))?;
        refuse_login(&url)?;
        if url.fragment().is_some() {
            return Err(wrong("has a #, which is written %23"));
        }
        let place = match url.scheme() {
            "s3" => Place::S3(S3::of(&url)?.into()),
            "file" if url.query().is_some() => return Err(wrong("has options, and a directory takes none")),
            "file" => Place::Directory(url.to_file_path().map_err(|()| wrong("has no absolute path"))?),
            other => return Err(wrong(format!("begins with {other}:"))),
        };
        Ok(Self { url: url.as_str().into(), place })
    }
}

impl S3 {
    fn of(url: &Url) -> Result<Self, Error> {
        let bucket = url.host_str().ok_or_else(|| wrong("names no bucket"))?.to_owned();
        if url.port().is_some() {
            return Err(wrong("has a server in the place of the bucket's name"));
        }
        let prefix =
            Path::from_url_path(url.path()).map_err(|error| wrong(format!("has a bad prefix ({error})")))?;
        let (mut credentials, mut region, mut endpoint) = (None, None, None);
        for (option, value) in url.query_pairs() {
            match &*option {
                "credentials" if value == "ambient" => credentials = Some(Credentials::Ambient),
                "credentials" => credentials = Some(Credentials::File((*value).into())),
                "region" => region = Some(value.into_owned()),
                "endpoint" => {
                    let server =
                        Url::parse(&value).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
                    let server =
                        server.ok_or_else(|| wrong("has an endpoint without http:// or https://"))?;
                    refuse_login(&server)?;
                    endpoint = Some(server);
                }
                other => return Err(wrong(format!("has the unknown option `{other}`"))),
            }
        }
        let credentials = credentials.ok_or_else(|| {
            wrong("names no credentials: give a file of keys, or `ambient` for the machine's own")
        })?;
        Ok(Self { bucket, prefix, credentials, region, endpoint })
    }
}

fn refuse_login(url: &Url) -> Result<(), Error> {
    if url.username().is_empty() && url.password().is_none() {
        return Ok(());
    }
    Err(wrong("holds a login, which belongs in the file of credentials"))
}

fn wrong(reason: impl Into<String>) -> Error {
    Error::Address(reason.into())
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn s3(text: &str) -> S3 {
        let Place::S3(s3) = text.parse::<Address>().unwrap().place else { panic!("{text} is a directory") };
        *s3
    }

    #[test]
    fn every_part_is_read() {
        let full = s3("s3://freight/a/b/?credentials=/etc/keys&region=eu-west-1&endpoint=http://127.0.0.1:9");
        assert_eq!((&*full.bucket, full.prefix.as_ref()), ("freight", "a/b"));
        assert_eq!(full.credentials, Credentials::File("/etc/keys".into()));
        assert_eq!((full.region.as_deref(), full.endpoint.unwrap().port()), (Some("eu-west-1"), Some(9)));
        assert_eq!(s3("s3://freight?credentials=ambient").credentials, Credentials::Ambient);
        assert_eq!("file:///a b".parse::<Address>().unwrap().place, Place::Directory("/a b".into()));
    }

    #[test]
    fn a_mistake_is_named_and_no_secret_is_repeated() {
        for (text, reason) in [
            ("s3://freight", "names no credentials"),
            ("/var/bucket", "is no URL"),
            ("file://var/bucket", "no absolute path"),
            ("gs://freight", "begins with gs:"),
            ("s3:///a?credentials=f", "names no bucket"),
            ("s3://127.0.0.1:9/freight?credentials=f", "has a server"),
            ("s3://me:hush@freight?credentials=f", "holds a login"),
            ("s3://freight?credentials=f&endpoint=http://me:hush@127.0.0.1", "holds a login"),
            ("s3://freight?credentials=f&secret=hush", "unknown option `secret`"),
            ("s3://freight?credentials=f&endpoint=localhost:9", "without http://"),
        ] {
            let error = text.parse::<Address>().unwrap_err().to_string();
            assert!(error.contains(reason) && !error.contains("hush"), "{text}: {error}");
        }
    }
}
