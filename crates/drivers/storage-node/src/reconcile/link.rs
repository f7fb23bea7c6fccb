//! A backlog connection to another node. It is made for a pull and closes when it falls silent, so a
//! healthy cluster has none.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use ledger::protocol::{self, Class, Hello, Reply, Request};
use ledger::{ClusterId, NodeName};
use storage_engine::reconciler::Input;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::timeout;

/// Further requests are dropped, and their pulls time out.
const QUEUE_MAX: usize = 16;
const RECEIVE_BYTES: usize = 256 << 10;

pub struct Link(mpsc::Sender<Request>);

impl Link {
    pub fn open(
        cluster: ClusterId,
        node: NodeName,
        address: String,
        silence_max: Duration,
        inputs: mpsc::UnboundedSender<Input>,
    ) -> Self {
        let (requests, queue) = mpsc::channel(QUEUE_MAX);
        let version = protocol::VERSION;
        let hello = Hello { version, cluster, node: node.clone(), class: Class::Backlog };
        requests.try_send(Request::Hello(hello)).expect("the queue is new");
        tokio::spawn(async move {
            let Err(error) = converse(&address, silence_max, queue, &inputs).await;
            tracing::debug!(%error, "the link to {node} has closed");
            let _ = inputs.send(Input::Unreachable(node));
        });
        Self(requests)
    }

    pub fn is_open(&self) -> bool {
        !self.0.is_closed()
    }

    pub fn send(&self, request: Request) {
        let _ = self.0.try_send(request);
    }
}

async fn converse(
    address: &str,
    silence_max: Duration,
    queue: mpsc::Receiver<Request>,
    inputs: &mpsc::UnboundedSender<Input>,
) -> io::Result<Infallible> {
    let stream = timeout(silence_max, transport::call::stream(address)).await??;
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        ended = send(writer, queue) => ended,
        ended = receive(reader, silence_max, inputs) => ended,
    }
}

async fn send(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: mpsc::Receiver<Request>,
) -> io::Result<Infallible> {
    loop {
        let mut frame = Vec::new();
        protocol::encode(&queue.recv().await.ok_or(io::ErrorKind::BrokenPipe)?, &mut frame);
        writer.write_all(&frame).await?;
        writer.flush().await?;
    }
}

async fn receive(
    mut reader: impl AsyncRead + Unpin,
    silence_max: Duration,
    inputs: &mpsc::UnboundedSender<Input>,
) -> io::Result<Infallible> {
    let mut buffer = Vec::new();
    loop {
        buffer.reserve(RECEIVE_BYTES);
        if timeout(silence_max, reader.read_buf(&mut buffer)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut consumed = 0;
        while let Some((reply, length)) = protocol::decode(&buffer[consumed..]).map_err(io::Error::other)? {
            consumed += length;
            match reply {
                Reply::Read(results) => _ = inputs.send(Input::Read(results)),
                Reply::Scanned(answer) => _ = inputs.send(Input::Scanned(answer)),
                Reply::Unwelcome(reason) => return Err(io::Error::other(reason)),
                _ => {}
            }
        }
        buffer.drain(..consumed);
    }
}
