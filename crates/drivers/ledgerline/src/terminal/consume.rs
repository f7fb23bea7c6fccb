//! Prints messages. One is acked only after it has been written out, so none is skipped.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};

use anyhow::{Result, bail, ensure};
use message::{BatchEntries, Body};
use pulsar_client::{Id, Notice, Request, Sharing};
use pulsar_wire::{
    Ack, AckId, Command, Flow, Frame, InitialPosition, Message, MessageId, SubType, Subscribe,
};

use super::{Connection, Session};

const PERMITS: u32 = 1000;
/// How often acks that were lost or refused are sent again at the end.
const ACK_REPEATS: u32 = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Consume through this subscription, and ack what is printed [default: only read, leaving no trace]
    #[arg(long, short)]
    subscription: Option<String>,
    #[arg(long = "type", value_enum, default_value = "exclusive", requires = "subscription")]
    sharing: Sharing,
    /// Start a reader or a new subscription at the end of the topic, and not at its start
    #[arg(long)]
    latest: bool,
    /// Stop after this many messages [default: never]
    #[arg(long, short = 'n')]
    count: Option<u64>,
    /// Print each message's id and key before it, separated by tabs
    #[arg(long)]
    verbose: bool,
    #[command(flatten)]
    connection: Connection,
}

struct Consumer<'a> {
    args: &'a Args,
    session: Session,
    left: u64,
    /// A reader that attaches again is sent this entry again.
    last_read: Option<Id>,
    acks_sent: u64,
    acks_unanswered: u64,
    /// By their request ids, the acks that have had no receipt. Only a run that will end keeps them.
    unconfirmed: BTreeMap<u64, AckId>,
}

/// Runs `ledgerline consume`.
pub fn run(args: Args) -> Result<()> {
    let session = Session::open(&args.connection, Request::Subscribe(Box::new(subscribe(&args))))?;
    let left = args.count.unwrap_or(u64::MAX);
    match (Consumer {
        args: &args,
        session,
        left,
        last_read: None,
        acks_sent: 0,
        acks_unanswered: 0,
        unconfirmed: BTreeMap::new(),
    })
    .run()
    {
        // The next program in the pipeline has had enough.
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(|error: &io::Error| error.kind() == ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

fn subscribe(args: &Args) -> Subscribe {
    let (position, start) = match args.latest {
        true => (InitialPosition::Latest, MessageId::LATEST),
        false => (InitialPosition::Earliest, MessageId::EARLIEST),
    };
    let name = format!("terminal-{:016x}", rand::random::<u64>());
    Subscribe {
        topic: args.connection.topic.to_string(),
        subscription: args.subscription.clone().unwrap_or_else(|| name.clone()),
        sub_type: SubType::from(args.sharing).into(),
        consumer_name: name,
        durable: Some(args.subscription.is_some()),
        start_message_id: args.subscription.is_none().then_some(start),
        initial_position: position.into(),
        ..Subscribe::default()
    }
}

impl Consumer<'_> {
    fn run(mut self) -> Result<()> {
        self.converse()?;
        for _ in 0..ACK_REPEATS {
            for id in std::mem::take(&mut self.unconfirmed).into_values() {
                self.send_ack(id);
            }
            self.converse()?;
        }
        ensure!(
            self.unconfirmed.is_empty(),
            "{} acks were not saved, so their messages will come again",
            self.unconfirmed.len()
        );
        Ok(())
    }

    /// Returns when all is printed, no answer is due, and any acks that are left can be sent again.
    fn converse(&mut self) -> Result<()> {
        while self.left > 0
            || self.acks_unanswered > 0
            || !(self.unconfirmed.is_empty() || self.session.client.is_attached(self.session.handle))
        {
            for notice in self.session.exchange()? {
                match notice {
                    Notice::Attached { .. } => self.grant(PERMITS),
                    Notice::Detached(_) => self.acks_unanswered = 0,
                    Notice::Frame(Frame { command: Command::AckResponse(response), .. }) => {
                        if response.error.is_none() {
                            self.unconfirmed.remove(&response.request_id);
                        }
                        self.acks_unanswered = self.acks_unanswered.saturating_sub(1);
                    }
                    Notice::Frame(Frame { command: Command::Message(message), body: Some(body) })
                        if self.left > 0 =>
                    {
                        self.on_message(&message, &body)?;
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn on_message(&mut self, message: &Message, body: &Body) -> Result<()> {
        let (id, metadata) = (message.message_id, body.metadata()?);
        self.grant(metadata.message_count());
        if self.args.subscription.is_none() {
            if Id::of(id) <= self.last_read {
                return Ok(());
            }
            self.last_read = Id::of(id);
            self.session.client.resume_from(self.session.handle, id);
        }
        let Some(plain) = body.uncompressed(&metadata).filter(|_| metadata.chunk.is_none()) else {
            let why = if metadata.is_encrypted { "encrypted" } else { "chunked, or cannot be decompressed" };
            bail!(
                "message {}:{} is {why}, and stays unacked; read it with a Pulsar client",
                id.ledger,
                id.entry
            );
        };
        let payloads: Vec<_> = match metadata.batch_size {
            Some(_) => {
                let mut batch = BatchEntries::new(&plain);
                let keyed = || {
                    let key = batch.next_key();
                    Some(batch.next()?.map(|payload| (key, payload)))
                };
                std::iter::from_fn(keyed).collect::<Result<_, _>>()?
            }
            None => vec![(metadata.partition_key, &*plain)],
        };
        // A bit for each message, set until it is printed. The broker names them if some were acked before.
        let mut unacked = message.ack_set.clone();
        if unacked.is_empty() {
            unacked = payloads.chunks(64).map(|word| (u64::MAX >> (64 - word.len())) as i64).collect();
        }
        for (index, &(key, payload)) in payloads.iter().enumerate() {
            let bit = 1 << (index % 64);
            if let Some(word) = unacked.get_mut(index / 64).filter(|word| **word & bit != 0 && self.left > 0)
            {
                self.print(id, key, payload)?;
                *word &= !bit;
                self.left -= 1;
            }
        }
        if self.args.subscription.is_some() {
            self.ack(id, unacked, payloads.len());
        }
        Ok(())
    }

    fn print(&self, id: MessageId, key: Option<&[u8]>, payload: &[u8]) -> io::Result<()> {
        let mut out = io::stdout().lock();
        if self.args.verbose {
            write!(
                out,
                "{}:{}\t{}\t",
                id.ledger,
                id.entry,
                String::from_utf8_lossy(key.unwrap_or_default())
            )?;
        }
        out.write_all(payload)?;
        writeln!(out)?;
        out.flush()
    }

    fn ack(&mut self, id: MessageId, unacked: Vec<i64>, batch_size: usize) {
        let mut id = AckId::new(id.ledger, id.entry);
        if unacked.iter().any(|&word| word != 0) {
            id.ack_set = unacked;
            id.batch_size = Some(batch_size as i32);
        }
        self.send_ack(id);
    }

    fn send_ack(&mut self, id: AckId) {
        self.acks_sent += 1;
        if self.args.count.is_some() {
            self.unconfirmed.insert(self.acks_sent, id.clone());
        }
        self.acks_unanswered += 1;
        let (handle, request_id) = (self.session.handle, Some(self.acks_sent));
        let ack = Ack { consumer_id: handle as u64, ids: vec![id], request_id, ..Ack::default() };
        self.session.client.send(handle, &ack.into(), None);
    }

    fn grant(&mut self, permits: u32) {
        let handle = self.session.handle;
        self.session.client.send(handle, &Flow { consumer_id: handle as u64, permits }.into(), None);
    }
}
