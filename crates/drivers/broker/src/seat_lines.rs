//! The connections on which a broker polls storage nodes while etcd is away.
//!
//! Every lane asks each second, and a broker without a shard asks every node. With a connection for each question, a large
//! cluster that had lost etcd for want of processors made thousands a second, and so never got it back. So a broker has one
//! line to each node, with one question on it at a time. A node that is slow is thereby asked less often.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, timeout, timeout_at};
use transport::call::{Connection, Error, Request};

/// A line is dropped once a question has gone unanswered for so long. Its asker has given up well before.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const ANSWER_BYTES_MAX: usize = 4 << 10;

type Line = Arc<tokio::sync::Mutex<Option<Connection>>>;

/// By the `host:port` of each node's HTTP server.
#[derive(Default)]
pub struct SeatLines(Mutex<BTreeMap<String, Line>>);

impl SeatLines {
    /// Whether the node answers with success. It is not asked if its line is busy until `due`.
    pub fn ask(&self, address: String, path: String, due: Instant) -> impl Future<Output = bool> + use<> {
        let line =
            Arc::clone(self.0.lock().expect("a panic ends the process").entry(address.clone()).or_default());
        // The exchange outlives an asker that has heard enough from others, or the connection would go with that.
        let exchange = tokio::spawn(async move {
            let Ok(mut line) = timeout_at(due, line.lock()).await else { return false };
            let answer = timeout(SILENCE_MAX, exchange(line.take(), &address, &path)).await;
            let Ok(Ok((connection, is_success))) = answer else { return false };
            *line = Some(connection);
            is_success
        });
        async move { matches!(timeout_at(due, exchange).await, Ok(Ok(true))) }
    }

    /// Closes each line once its question has been answered.
    pub fn close(&self) {
        self.0.lock().expect("a panic ends the process").clear();
    }
}

async fn exchange(kept: Option<Connection>, address: &str, path: &str) -> Result<(Connection, bool), Error> {
    let ask = async |mut connection: Connection| {
        let answer = connection.send(Request::get(path), String::new(), ANSWER_BYTES_MAX).await?;
        Ok((connection, answer.status().is_success()))
    };
    // The node may have restarted since the last question.
    if let Some(kept) = kept
        && let Ok(answered) = ask(kept).await
    {
        return Ok(answered);
    }
    ask(Connection::open(address).await?).await
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Answers so many questions, and hangs up.
    async fn answer(stream: TcpStream, questions: usize) {
        let mut lines = BufReader::new(stream).lines();
        for _ in 0..questions {
            let status = if lines.next_line().await.unwrap().unwrap().contains("/yes") { 200 } else { 409 };
            while !lines.next_line().await.unwrap().unwrap().is_empty() {}
            let answer = format!("HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n");
            lines.get_mut().write_all(answer.as_bytes()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn questions_share_one_connection_and_a_node_that_has_hung_up_is_called_again() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (lines, address) = (SeatLines::default(), listener.local_addr().unwrap().to_string());
        let ask =
            |path: &str| lines.ask(address.clone(), path.into(), Instant::now() + Duration::from_secs(600));
        let node = async {
            answer(listener.accept().await.unwrap().0, 4).await;
            answer(listener.accept().await.unwrap().0, 1).await;
        };
        let broker = async {
            drop(ask("/yes"));
            assert_eq!(tokio::join!(ask("/yes"), ask("/no"), ask("/yes")), (true, false, true));
            assert!(ask("/yes").await);
        };
        tokio::join!(node, broker);
    }
}
