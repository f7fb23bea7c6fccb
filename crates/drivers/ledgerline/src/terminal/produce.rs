//! Publishes lines. It succeeds only when every one is durable, and through a failover stores each once.

use std::collections::VecDeque;
use std::sync::mpsc::TryRecvError;

use anyhow::{Context, Result};
use message::{Body, Metadata};
use pulsar_client::{Handle, Notice, Request};
use pulsar_wire::{Command, Frame, Producer, SendMessage};

use super::{Connection, Session, input};

/// Messages in flight. When it is full, the input is not read.
const WINDOW: usize = 1000;
/// The session has this one producer.
const HANDLE: Handle = 0;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
    /// The messages [default: each line of standard input]
    #[arg(help_heading = None)]
    messages: Vec<String>,
    /// The key of every message. It chooses the partition as Java's and Go's clients would
    #[arg(long, help_heading = None)]
    key: Option<String>,
    /// Take each line's bytes as they are, up to its line feed [default: read UTF-8 text, without its line ends]
    #[arg(long, conflicts_with = "messages", help_heading = None)]
    raw: bool,
}

/// Runs `ledgerline produce`.
pub fn run(args: Args) -> Result<()> {
    let (topic, name) = (&args.connection.topic, format!("terminal-{:016x}", rand::random::<u64>()));
    // One partition takes them all, so that they keep their order.
    let choose = |count| {
        let index = args.key.as_deref().map_or_else(rand::random, message::java_hash) % count;
        Ok(index..index + 1)
    };
    let mut session = Session::open(&args.connection, choose, |topic| {
        let producer_name = Some(name.clone());
        Request::Produce(Box::new(Producer {
            topic: topic.to_string(),
            producer_name,
            ..Producer::default()
        }))
    })?;
    let (input, mut more) = (input::read(args.messages, args.raw, WINDOW), true);
    let (mut pending, mut published, mut bad_line) = (VecDeque::new(), 0, None);
    while more || !pending.is_empty() {
        // Sends are repeated at each attach, so none may come between the first attach and its notice.
        while more && pending.len() < WINDOW && session.early.is_empty() {
            let next = input.try_recv().inspect_err(|error| more = *error == TryRecvError::Empty);
            let payload = match next {
                Ok(Ok(payload)) => payload,
                // The lines before it are seen through, so that the user knows where to go on.
                Ok(Err(error)) => {
                    (more, bad_line) = (false, Some(error));
                    break;
                }
                Err(_) => break,
            };
            let metadata = Metadata {
                producer_name: &name,
                sequence_id: published + pending.len() as u64,
                publish_time: session.clock.unix_ms(session.clock.now()),
                partition_key: args.key.as_deref().map(str::as_bytes),
                uncompressed_size: payload.len() as u32,
                ..Metadata::default()
            };
            let body = Body::compose(&metadata, &payload);
            send(&mut session, metadata.sequence_id, &body);
            pending.push_back(body);
        }
        for notice in session.exchange().with_context(|| format!("stopped after {published} messages"))? {
            match notice {
                Notice::Attached { .. } => {
                    (published..)
                        .zip(&pending)
                        .for_each(|(sequence, body)| send(&mut session, sequence, body));
                }
                Notice::Frame(Frame { command: Command::SendReceipt(receipt), .. })
                    if receipt.sequence_id == published =>
                {
                    pending.pop_front();
                    published += 1;
                }
                _ => {}
            }
        }
    }
    eprintln!("published {published} to {topic}");
    bad_line.map_or(Ok(()), |error| Err(error.context(format!("stopped at line {}", published + 1))))
}

fn send(session: &mut Session, sequence_id: u64, body: &Body) {
    let send = SendMessage { producer_id: HANDLE as u64, sequence_id, ..SendMessage::default() };
    session.client.send(HANDLE, &send.into(), Some(body));
}
