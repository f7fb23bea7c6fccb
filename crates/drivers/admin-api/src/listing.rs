//! Going through a namespace's topics, of which there may be too many to hold at once.

use std::io;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::future::join;
use futures_util::stream;
use metadata::catalogue::listing::TopicPages;
use metadata::catalogue::{Share, namespaces};
use pulsar_wire::TopicsMode;
use records::{TopicName, TopicPath};
use tokio::sync::mpsc;

use crate::api::{Api, DONE, Done};
use crate::failure::Failure;
use crate::owner::members_of;

/// A listing is sent in pieces of about this size.
const CHUNK_BYTES: usize = 64 << 10;
/// A caller that takes no piece for this long is cut off, since its listing keeps others of its namespace waiting.
const STALL_MAX: Duration = Duration::from_secs(10);
/// How many topics an operation on a whole namespace works on at a time.
const BATCH_TOPICS: usize = 1024;

/// Which names a listing has.
#[derive(Clone, Copy)]
pub enum Listed {
    /// Plain topics, and each partition of the others.
    Members,
    /// The same without feeds. A client matches its pattern against these.
    ForPatterns,
    /// Partitioned topics, each once.
    Partitioned,
}

/// A JSON array of full names, which is written as it is read. A failure on the way breaks the connection.
pub async fn respond(
    api: &Api,
    namespace: &str,
    mode: TopicsMode,
    listed: Listed,
) -> Result<Response, Failure> {
    namespaces::policies(&api.store, namespace).await?;
    let (chunks, mut receiver) = mpsc::channel(1);
    let writer = Writer { chunks, text: b"[".to_vec(), is_first: true };
    let task = tokio::spawn(writer.write(api.store.clone(), TopicPages::of(namespace), mode, listed));
    // Until the first piece, a failure can still have a status of its own.
    let Some(first) = receiver.recv().await else {
        return Err(task.await.expect("a panic ends the process").expect_err("it wrote nothing"));
    };
    let rest = stream::unfold((Some(first), receiver, Some(task)), async |(first, mut receiver, task)| {
        let next = match first {
            Some(first) => Some(first),
            None => receiver.recv().await,
        };
        if let Some(chunk) = next {
            return Some((Ok(chunk), (None, receiver, task)));
        }
        task?.await.expect("a panic ends the process").err()?;
        Some((Err(io::Error::other("the listing failed")), (None, receiver, None)))
    });
    Ok(([(header::CONTENT_TYPE, "application/json")], Body::from_stream(rest)).into_response())
}

struct Writer {
    chunks: mpsc::Sender<Bytes>,
    text: Vec<u8>,
    is_first: bool,
}

impl Writer {
    async fn write(
        mut self,
        store: Share,
        mut pages: TopicPages,
        mode: TopicsMode,
        listed: Listed,
    ) -> Result<(), Failure> {
        let mut next = pages.next(&store).await?;
        while let Some(page) = next {
            let (read, written) = join(pages.next(&store), self.push_page(page, mode, listed)).await;
            written?;
            next = read?;
        }
        self.text.push(b']');
        self.flush().await
    }

    async fn push_page(
        &mut self,
        page: Vec<(TopicPath, u32)>,
        mode: TopicsMode,
        listed: Listed,
    ) -> Result<(), Failure> {
        for (path, partitions) in page {
            let Some(topic) =
                TopicName::from_path(&path).ok().filter(|topic| mode.includes(topic.is_persistent()))
            else {
                continue;
            };
            let partitions = match listed {
                Listed::ForPatterns if partitions > 0 && records::feed::is_feed(&path) => continue,
                Listed::Members | Listed::ForPatterns => partitions,
                Listed::Partitioned if partitions > 0 => 0,
                Listed::Partitioned => continue,
            };
            for name in records::partitions::members(topic.as_str(), partitions) {
                self.push(&name).await?;
            }
        }
        Ok(())
    }

    async fn push(&mut self, name: &str) -> Result<(), Failure> {
        if !std::mem::take(&mut self.is_first) {
            self.text.push(b',');
        }
        serde_json::to_writer(&mut self.text, name).expect("writing to memory cannot fail");
        if self.text.len() >= CHUNK_BYTES { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> Result<(), Failure> {
        let sent = self.chunks.send_timeout(std::mem::take(&mut self.text).into(), STALL_MAX).await;
        sent.map_err(|_| Failure::unavailable("the caller has stopped reading"))
    }
}

/// Does `work` on all of a namespace's plain topics and partitions, a batch at a time.
pub async fn in_batches<F: Future<Output = Done>>(
    api: &Api,
    namespace: &str,
    work: impl Fn(Vec<TopicName>) -> F,
) -> Done {
    namespaces::policies(&api.store, namespace).await?;
    let mut pages = TopicPages::of(namespace);
    let mut batch = Vec::new();
    while let Some(page) = pages.next(&api.store).await? {
        for (path, partitions) in page {
            batch.extend(members_of(&TopicName::from_path(&path).map_err(Failure::refused)?, partitions)?);
            if batch.len() >= BATCH_TOPICS {
                work(std::mem::take(&mut batch)).await?;
            }
        }
    }
    work(batch).await.and(DONE)
}
