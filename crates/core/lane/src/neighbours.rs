//! The links on which a lane writes to other lanes, its *neighbours*.
//!
//! A link carries letters one way, in order, and all of one turn's together. It promises no delivery: letters are lost
//! with their link, or if their shard has moved, and whoever needs an answer asks again. So nothing queues here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{ClusterId, Time};
use topics::transactions::{LaneId, Letter};

use crate::cluster::Cluster;
use crate::mail::Mail;
use crate::port::LinkId;

/// A link is closed if its neighbour has written nothing for this long. It is then idle, or has died without a word.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A turn's letters are split into mails of about this size, far below that of the largest frame.
const MAIL_BYTES: usize = 1 << 20;
/// Links to storage nodes have the ids below this.
const FIRST_LINK: u64 = 1 << 63;

/// What the driver is to do for a lane's neighbours.
#[derive(Debug)]
pub enum Post {
    /// Open a link to the lane at this `host:port`, as a node. [`Input::LinkClosed`](crate::Input) tells of its failure.
    Open(LinkId, String),
    /// Send this on the link, or drop it if too much is queued there.
    Send(LinkId, Mail),
    /// Close the link.
    Close(LinkId),
    /// Hand this to the lane of the same broker with this index.
    Pass(u16, Mail),
}

pub struct Neighbours {
    cluster: ClusterId,
    pub me: LaneId,
    links: BTreeMap<LaneId, Link>,
    opened: u64,
    /// The letters of each mail, with the size of the messages in them.
    unsent: BTreeMap<LaneId, Vec<(usize, Vec<Letter>)>>,
    pub posts: Vec<Post>,
    /// The neighbours whose links have failed, until the protocol for devices takes them.
    pub lost: BTreeSet<LaneId>,
}

struct Link {
    id: LinkId,
    heard_at: Time,
}

impl Neighbours {
    pub fn new(cluster: ClusterId, me: LaneId) -> Self {
        Self {
            cluster,
            me,
            links: BTreeMap::new(),
            opened: 0,
            unsent: BTreeMap::new(),
            posts: Vec::new(),
            lost: BTreeSet::new(),
        }
    }

    pub fn send(&mut self, to: LaneId, letter: Letter) {
        let bytes = if let Letter::Device(_, note) = &letter { note.bytes() } else { 0 };
        let mails = self.unsent.entry(to).or_default();
        match mails.last_mut().filter(|(size, _)| size + bytes <= MAIL_BYTES) {
            Some((size, letters)) => {
                *size += bytes;
                letters.push(letter);
            }
            None => mails.push((bytes, vec![letter])),
        }
    }

    /// The letters in some mail, unless it is another cluster's.
    pub fn receive(&mut self, mail: Mail, now: Time) -> Vec<Letter> {
        if mail.cluster != self.cluster {
            return Vec::new();
        }
        if let Some(link) = self.links.get_mut(&mail.from) {
            link.heard_at = now;
        }
        mail.letters
    }

    /// Returns whether the link was one to a neighbour.
    pub fn closed(&mut self, id: LinkId) -> bool {
        self.lost.extend(self.links.extract_if(.., |_, link| link.id == id).map(|(lane, _)| lane));
        id.0 >= FIRST_LINK
    }

    pub fn tick(&mut self, now: Time) {
        let silent = self.links.extract_if(.., |_, link| now - link.heard_at > SILENCE_MAX);
        self.posts.extend(silent.map(|(_, link)| Post::Close(link.id)));
    }

    /// Turns the turn's letters into posts.
    pub fn flush(&mut self, cluster: &Cluster) {
        while let Some((to, mails)) = self.unsent.pop_first() {
            for (_, letters) in mails {
                let mail = Mail { cluster: self.cluster, from: self.me, letters };
                if to.broker == self.me.broker {
                    self.posts.push(Post::Pass(to.lane, mail));
                } else if let Some(link) = self.link_to(to, cluster) {
                    self.posts.push(Post::Send(link, mail));
                }
            }
        }
    }

    fn link_to(&mut self, to: LaneId, cluster: &Cluster) -> Option<LinkId> {
        if let Some(link) = self.links.get(&to) {
            return Some(link.id);
        }
        let record = &cluster.directory.running_as(to.broker)?.record;
        let id = LinkId(FIRST_LINK + self.opened);
        self.opened += 1;
        self.posts.push(Post::Open(id, format!("{}:{}", record.host, record.port.checked_add(to.lane)?)));
        self.links.insert(to, Link { id, heard_at: cluster.env.now.time });
        Some(id)
    }
}
