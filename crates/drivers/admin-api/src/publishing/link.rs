//! A connection to a lane, logged in with a caller's token. The next request with that token uses it again.

use std::collections::VecDeque;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use pulsar_wire::{CloseProducer, Command, Connect, DEFAULT_MAX_FRAME, HTTP_RELAY, PROTOCOL_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};
use transport::call::{self, Stream};

/// So many idle links are kept, each for one or two of these periods. An idle one answers no ping.
const IDLE_MAX: usize = 256;
const IDLE_PERIOD: Duration = Duration::from_secs(1);

/// The longest idle is first.
static IDLE: Mutex<VecDeque<(Instant, Link)>> = Mutex::new(VecDeque::new());

fn idle() -> MutexGuard<'static, VecDeque<(Instant, Link)>> {
    IDLE.lock().expect("a panic ends the process")
}

/// It never ends.
pub async fn close_idle_links() {
    loop {
        sleep(IDLE_PERIOD).await;
        idle().retain(|(since, _)| since.elapsed() < IDLE_PERIOD);
    }
}

pub struct Link {
    address: String,
    token: Option<String>,
    stream: Box<dyn Stream>,
    input: Vec<u8>,
    /// How many producers it has had. Answers to the earlier ones may still come.
    pub producers: u64,
    /// What the lane has said, by the time that anything else is [received](Self::receive).
    pub message_bytes_max: usize,
}

impl Link {
    pub async fn to(address: &str, token: Option<&str>) -> io::Result<Self> {
        if let Some(link) = Self::reused(address, token) {
            return Ok(link);
        }
        let mut link = Self {
            address: address.into(),
            token: token.map(Into::into),
            stream: call::stream(address).await?,
            input: Vec::new(),
            producers: 0,
            message_bytes_max: pulsar_wire::DEFAULT_MAX_MESSAGE_SIZE,
        };
        let connect = Connect {
            client_version: format!("{HTTP_RELAY}{}", env!("CARGO_PKG_VERSION")),
            protocol_version: PROTOCOL_VERSION,
            auth_data: link.token.clone().map(Into::into),
            auth_method_name: token.map(|_| "token".into()),
            ..Connect::default()
        };
        link.send(connect.into()).await?;
        Ok(link)
    }

    fn reused(address: &str, token: Option<&str>) -> Option<Self> {
        let mut idle = idle();
        let index =
            idle.iter().rposition(|(_, link)| link.address == address && link.token.as_deref() == token)?;
        idle.remove(index).map(|(_, link)| link)
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Closes its latest producer, and keeps it for the next.
    pub async fn close_producer(mut self) {
        let close = CloseProducer {
            producer_id: self.producers,
            request_id: 2 * self.producers + 1,
            ..Default::default()
        };
        if self.send(close.into()).await.is_ok() {
            self.keep();
        }
    }

    fn keep(self) {
        let mut idle = idle();
        if idle.len() == IDLE_MAX {
            idle.pop_front();
        }
        idle.push_back((Instant::now(), self));
    }

    pub async fn send(&mut self, command: Command) -> io::Result<()> {
        let mut frame = Vec::new();
        pulsar_wire::encode(&command, None, &mut frame);
        self.write(&frame).await
    }

    pub async fn write(&mut self, frames: &[u8]) -> io::Result<()> {
        self.stream.write_all(frames).await?;
        self.stream.flush().await
    }

    /// The next command that is not about the connection itself.
    pub async fn receive(&mut self) -> io::Result<Command> {
        loop {
            let decoded = pulsar_wire::decode(&self.input, DEFAULT_MAX_FRAME).map_err(io::Error::other)?;
            let Some((frame, bytes)) = decoded else {
                if self.stream.read_buf(&mut self.input).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                continue;
            };
            self.input.drain(..bytes);
            match frame.command {
                Command::Ping => self.send(Command::Pong).await?,
                Command::Connected(greeting) => {
                    self.message_bytes_max =
                        greeting.max_message_size.map_or(self.message_bytes_max, |it| it as usize);
                }
                command => return Ok(command),
            }
        }
    }
}
