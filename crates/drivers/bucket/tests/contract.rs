//! What the archive and the backup rely on, of a directory and of a real S3 server alike.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use bucket::{Bucket, Error};
use bytes::Bytes;

fn open(url: &str) -> Result<Bucket, Error> {
    Bucket::open(&url.parse()?)
}

async fn keeps_the_contract(bucket: &Bucket) -> Result<(), Error> {
    assert_eq!(bucket.get("a/1").await?, None);
    assert_eq!((bucket.get_range("a/1", 0..1).await?, bucket.size("a/1").await?), (None, None));
    assert_eq!(bucket.list("a").await?, []);

    assert!(bucket.create("a/2", "first".into()).await?);
    assert!(!bucket.create("a/2", "second".into()).await?);
    assert_eq!(bucket.get("a/2").await?.unwrap(), "first");
    bucket.put("a/2", "0123456789".into()).await?;
    assert_eq!(bucket.get_range("a/2", 2..5).await?.unwrap(), "234");
    assert_eq!(bucket.get_range("a/2", 8..20).await?.unwrap(), "89");
    assert_eq!(bucket.size("a/2").await?, Some(10));

    let (one, other) = tokio::join!(bucket.create("a/1", "one".into()), bucket.create("a/1", "other".into()));
    let (one, other) = (one?, other?);
    assert_ne!(one, other, "exactly one of two creators wins");
    assert_eq!(bucket.get("a/1").await?.unwrap(), if one { "one" } else { "other" });

    bucket.put("a/b/3", Bytes::from(vec![7; 9 << 20])).await?;
    bucket.put("ab/4", Bytes::new()).await?;
    let names = |objects: Vec<bucket::Object>| Vec::from_iter(objects.into_iter().map(|object| object.name));
    assert_eq!(names(bucket.list("a").await?), ["a/1", "a/2", "a/b/3"]);
    assert_eq!(names(bucket.list_after("a/", "a/1").await?), ["a/2", "a/b/3"]);
    assert_eq!(bucket.list("a/b").await?[0].bytes, 9 << 20);
    assert_eq!(bucket.folders("").await?, ["a", "ab"]);

    bucket.delete("a/2").await?;
    bucket.delete("a/2").await?;
    assert_eq!(names(bucket.list("").await?), ["a/1", "a/b/3", "ab/4"]);
    Ok(())
}

#[tokio::test]
async fn a_directory_keeps_the_contract() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    keeps_the_contract(&open(&url).unwrap()).await.unwrap();
    assert!(matches!(open(&format!("{url}/unmounted")), Err(Error::NoDirectory(_))));
}

#[tokio::test]
async fn what_a_killed_writer_left_in_a_directory_is_listed_and_can_be_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let bucket = open(&format!("file://{}", dir.path().display())).unwrap();
    bucket.put("a/b/pack", "whole".into()).await.unwrap();
    std::fs::write(dir.path().join("a/b/pack#1"), "who").unwrap();
    for object in bucket.list("a").await.unwrap() {
        bucket.delete(&object.name).await.unwrap();
    }
    assert_eq!(std::fs::read_dir(dir.path().join("a/b")).unwrap().count(), 0);
}

#[tokio::test]
async fn an_s3_server_keeps_the_contract() {
    let dir = tempfile::tempdir().unwrap();
    let mut server = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/s3-server"));
    let mut server = server.arg(dir.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(server.stdout.take().unwrap()).lines().next().expect("a URL").unwrap();
    keeps_the_contract(&open(&url.replace('?', "/some/prefix?")).unwrap()).await.unwrap();
    assert_eq!(open(&url).unwrap().folders("").await.unwrap(), ["some"]);

    std::fs::write(dir.path().join("keys"), "aws_access_key_id = test\naws_secret_access_key = wrong")
        .unwrap();
    assert!(open(&url).unwrap().get("absent").await.is_err(), "a refusal is not taken for an absence");
    server.wait().unwrap();
}
