//! Prints messages. One is acked only after it has been written out, and read if that is a pipe, so none is skipped.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use anyhow::{Result, bail, ensure};
use message::{Body, Malformed, Metadata, Part, PartProperties};
use pulsar_client::clock::{MILLISECOND, Nanos};
use pulsar_client::{Handle, Id, Notice, Request, Sharing};
use pulsar_wire::{
    Ack, AckId, AckType, Command, Flow, Frame, GetLastMessageId, InitialPosition, Message, MessageId,
    SubType, Subscribe,
};
use records::TopicName;

use super::line::Single;
use super::printer::{Format, Printer};
use super::span::{End, Span};
use super::{Connection, Session};

/// For each partition. They are granted again once half of them are used.
const PERMITS: u32 = 1000;
/// How often acks that were lost or refused are sent again at the end.
const ACK_REPEATS: u32 = 5;
/// The last entries may be ones that are never sent, such as those that retention takes meanwhile.
const ASK_FOR_THE_END_EVERY: Nanos = 500 * MILLISECOND;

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
    #[command(flatten)]
    span: Span,
    /// Stop after this many messages [default: never]
    #[arg(long, short = 'n')]
    count: Option<u64>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connection: Connection,
}

/// A plain topic is its own only partition.
#[derive(Clone)]
struct Partition {
    /// A reader that attaches again is sent this entry again.
    last_read: Option<Id>,
    end: End,
    permits_used: u32,
    acks_unanswered: u64,
}

struct Consumer<'a> {
    args: &'a Args,
    session: Session,
    printer: Printer,
    /// By handle.
    partitions: Vec<Partition>,
    left: u64,
    asked_for_ends_at: Nanos,
    /// Of the messages that are printed, but may still be in the buffer.
    due_acks: Vec<(Handle, AckId)>,
    acks_sent: u32,
    /// By their request ids, the acks that have had no receipt. Only a run that will end keeps them.
    unconfirmed: BTreeMap<u64, (Handle, AckId)>,
}

/// Runs `ledgerline consume`.
pub fn run(args: Args) -> Result<()> {
    let name = format!("terminal-{:016x}", rand::random::<u64>());
    let all = |count| args.span.check_for_partitions().map(|()| 0..count);
    let session = Session::open(&args.connection, all, |topic| {
        Request::Subscribe(Box::new(subscribe(&args, topic, &name)))
    })?;
    let partition = Partition { last_read: None, end: args.span.end(), permits_used: 0, acks_unanswered: 0 };
    let mut consumer = Consumer {
        args: &args,
        printer: Printer::new(args.format, session.brokers.clone(), args.subscription.is_some())?,
        partitions: vec![partition; session.topics.len()],
        session,
        left: args.count.unwrap_or(u64::MAX),
        asked_for_ends_at: 0,
        due_acks: Vec::new(),
        acks_sent: 0,
        unconfirmed: BTreeMap::new(),
    };
    consumer.run()
}

fn subscribe(args: &Args, topic: &TopicName, name: &str) -> Subscribe {
    let (position, start) = match args.latest {
        true => (InitialPosition::Latest, MessageId::LATEST),
        false => (InitialPosition::Earliest, MessageId::EARLIEST),
    };
    Subscribe {
        topic: topic.to_string(),
        subscription: args.subscription.as_deref().unwrap_or(name).into(),
        sub_type: SubType::from(args.sharing).into(),
        consumer_name: name.into(),
        durable: Some(args.subscription.is_some()),
        start_message_id: args.subscription.is_none().then(|| args.span.first_id().unwrap_or(start)),
        start_rollback_seconds: args.span.rollback_seconds(args.connection.patience).unwrap_or(0),
        initial_position: position.into(),
        // An export of a misspelt name must not pass for an empty one.
        force_topic_creation: Some(args.subscription.is_some()),
        ..Subscribe::default()
    }
}

impl Consumer<'_> {
    fn run(&mut self) -> Result<()> {
        self.converse()?;
        for _ in 0..ACK_REPEATS {
            for (handle, id) in std::mem::take(&mut self.unconfirmed).into_values() {
                self.send_ack(handle, id);
            }
            self.converse()?;
        }
        let unsaved = self.unconfirmed.len();
        ensure!(unsaved == 0, "{unsaved} acks were not saved, so their messages will come again");
        Ok(())
    }

    /// Returns when all is printed, no answer is due, and any acks that are left can be sent again.
    fn converse(&mut self) -> Result<()> {
        while (self.left > 0 && self.partitions.iter().any(|partition| partition.end != End::Reached))
            || self.partitions.iter().any(|partition| partition.acks_unanswered > 0)
            || !(self.unconfirmed.is_empty() || self.session.client.unattached() == 0)
        {
            let outcome = self.session.exchange()?.into_iter().try_for_each(|notice| {
                self.on_notice(notice)?;
                // The next program may take long over each message, and the broker must hear of those that it has.
                if self.printer.waits_for_its_reader() { self.ack_printed() } else { Ok(()) }
            });
            self.ack_printed()?;
            outcome?;
            if self.session.clock.now() - self.asked_for_ends_at >= ASK_FOR_THE_END_EVERY {
                self.asked_for_ends_at = self.session.clock.now();
                (0..self.partitions.len()).for_each(|handle| self.ask_for_the_end(handle));
            }
        }
        Ok(())
    }

    fn on_notice(&mut self, notice: Notice) -> Result<()> {
        match notice {
            Notice::Attached { handle, .. } => {
                self.ask_for_the_end(handle);
                self.grant(handle, PERMITS);
            }
            Notice::Detached(handle) => {
                self.partitions[handle].acks_unanswered = 0;
                let rollback = self.args.span.rollback_seconds(self.args.connection.patience);
                if let Some(seconds) = rollback.filter(|_| self.partitions[handle].last_read.is_none()) {
                    self.session.client.roll_back(handle, seconds);
                }
            }
            Notice::Frame(Frame { command: Command::AckResponse(response), .. }) => {
                if response.error.is_none() {
                    self.unconfirmed.remove(&response.request_id);
                }
                if let Some(partition) = self.partitions.get_mut(response.consumer_id as Handle) {
                    partition.acks_unanswered = partition.acks_unanswered.saturating_sub(1);
                }
            }
            Notice::Frame(Frame { command: Command::GetLastMessageIdResponse(answer), .. }) => {
                if let Some(partition) = self.partitions.get_mut(answer.request_id as Handle) {
                    partition.end.learn(&answer, partition.last_read);
                }
            }
            Notice::Frame(Frame { command: Command::Message(message), body: Some(body) })
                if self.left > 0 =>
            {
                self.on_message(&message, &body)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn on_message(&mut self, message: &Message, body: &Body) -> Result<()> {
        let (handle, id, metadata) = (message.consumer_id as Handle, message.message_id, body.metadata()?);
        let Some(partition) = self.partitions.get_mut(handle) else {
            bail!("a message came for no consumer of ours")
        };
        partition.permits_used += metadata.message_count();
        let (is_wanted, used) =
            (partition.end.includes(id) && Id::of(id) > partition.last_read, partition.permits_used);
        if self.args.subscription.is_none() && Id::of(id) > partition.last_read {
            partition.last_read = Id::of(id);
            partition.end.pass(Id::of(id));
            self.session.client.resume_from(handle, id);
        }
        if used >= PERMITS / 2 {
            self.grant(handle, used);
        }
        // Each of Kafka's records has a time of its own.
        let times = self.args.span.times();
        if !is_wanted || !(metadata.is_kafkas() || times.contains(&metadata.publish_time)) {
            return Ok(());
        }
        let Some(plain) = body.uncompressed(&metadata).filter(|_| metadata.chunk.is_none()) else {
            let why = if metadata.is_encrypted { "encrypted" } else { "chunked, or cannot be decompressed" };
            bail!(
                "message {}:{} is {why}, and stays unacked; read it with a Pulsar client",
                id.ledger,
                id.entry
            );
        };
        let parts = parts(body, &metadata, &plain)?;
        // A bit for each message, set until it is printed. The broker names them if some were acked before.
        let mut unacked = message.ack_set.clone();
        if unacked.is_empty() {
            unacked = parts.chunks(64).map(|word| (u64::MAX >> (64 - word.len())) as i64).collect();
        }
        for (index, &(part, properties)) in parts.iter().enumerate() {
            let (topic, bit) = (&self.session.topics[handle], 1 << (index % 64));
            let single = Single { topic, id, index, metadata: &metadata, part, properties };
            if let Some(word) = unacked.get_mut(index / 64).filter(|word| **word & bit != 0 && self.left > 0)
                && times.contains(&single.publish_time())
            {
                let printed = self.printer.print(&single);
                if self.is_taken(printed)? {
                    *word &= !bit;
                    self.left -= 1;
                }
            }
        }
        if self.args.subscription.is_some() {
            let mut ack = AckId::new(id.ledger, id.entry);
            if unacked.iter().any(|&word| word != 0) {
                (ack.ack_set, ack.batch_size) = (unacked, Some(parts.len() as i32));
            }
            self.due_acks.push((handle, ack));
        }
        Ok(())
    }

    fn ack_printed(&mut self) -> Result<()> {
        let flushed = self.printer.flush().map_err(Into::into);
        let due = std::mem::take(&mut self.due_acks);
        // Unless each has been waited for, nobody knows which of them the buffer still had.
        if self.is_taken(flushed)? || self.printer.waits_for_its_reader() {
            due.into_iter().for_each(|(handle, id)| self.send_ack(handle, id));
            self.session.client.flush();
        }
        Ok(())
    }

    /// If the next program in the pipeline has had enough, only the acks of what it has read are left to do.
    fn is_taken(&mut self, printed: Result<()>) -> Result<bool> {
        let is_closed = |error: &io::Error| error.kind() == ErrorKind::BrokenPipe;
        match printed {
            Err(error) if error.downcast_ref().is_some_and(is_closed) => {
                self.left = 0;
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    fn send_ack(&mut self, handle: Handle, id: AckId) {
        self.acks_sent = self.acks_sent.wrapping_add(1);
        let request_id = self.acks_sent.into();
        if self.args.count.is_some() || self.left == 0 {
            self.unconfirmed.insert(request_id, (handle, id.clone()));
        }
        self.partitions[handle].acks_unanswered += u64::from(self.session.client.is_attached(handle));
        let ack =
            Ack { consumer_id: handle as u64, ids: vec![id], request_id: Some(request_id), ..Ack::default() };
        self.session.client.send(handle, &ack.into(), None);
    }

    /// A reader first acks what it has read, so that the answer also says what the broker has passed over since.
    fn ask_for_the_end(&mut self, handle: Handle) {
        let Partition { end: End::AtMost(_), last_read, .. } = self.partitions[handle] else { return };
        let consumer_id = handle as u64;
        if let Some(id) = last_read {
            let (ids, ack_type) = (vec![AckId::new(id.ledger(), id.entry())], AckType::Cumulative.into());
            self.session.client.send(
                handle,
                &Ack { consumer_id, ids, ack_type, ..Ack::default() }.into(),
                None,
            );
        }
        self.session.client.send(
            handle,
            &GetLastMessageId { consumer_id, request_id: consumer_id }.into(),
            None,
        );
    }

    fn grant(&mut self, handle: Handle, permits: u32) {
        self.partitions[handle].permits_used = 0;
        if self.partitions[handle].end != End::Reached {
            self.session.client.send(handle, &Flow { consumer_id: handle as u64, permits }.into(), None);
        }
    }
}

/// The messages of an entry, whose payload is `plain`.
fn parts<'a>(
    body: &'a Body,
    metadata: &Metadata,
    mut plain: &'a [u8],
) -> Result<Vec<(Part<'a>, PartProperties<'a>)>, Malformed> {
    if metadata.batch_size.is_none() {
        return Ok(vec![Part::alone(body, plain)]);
    }
    std::iter::from_fn(|| (!plain.is_empty()).then(|| Part::split_off(&mut plain))).collect()
}
