//! The lane's connections to the storage nodes: one for each node and class of work.
//!
//! Write links are kept up always, since they are how the lane knows which nodes can take seats. Read
//! links are opened when there is something to read.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::owner::{Env, Node};
use ledger::protocol::{Class, Gather, Hello, Reply, Request, VERSION};
use ledger::{ClusterId, LEASE, NodeName, ShardId, StorageRecord, Time};
use rustc_hash::FxHashMap;

use crate::port::{LinkId, Peers};

const CLASSES: [Class; 3] = [Class::Write, Class::Tail, Class::Backlog];

#[derive(Debug)]
struct Link {
    node: NodeName,
    class: Class,
    /// When the first request since the last reply was sent, or part of a reply last arrived.
    waiting_since: Option<Time>,
    /// The shards whose owners the node has been asked to report on.
    watched: Vec<ShardId>,
}

#[derive(Debug)]
pub struct Links {
    cluster: ClusterId,
    /// Why a node last refused this broker, until any node welcomes it.
    refusal: Option<String>,
    by_id: FxHashMap<LinkId, Link>,
    by_node: BTreeMap<NodeName, [Option<LinkId>; CLASSES.len()]>,
    reconnect_at: Time,
    opened: u64,
    /// Set when a link is opened. It has been told to watch nothing yet.
    pub has_new: bool,
    pub crossings: Crossings,
}

/// The payload bytes that have gone between this lane and storage nodes in other racks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Crossings {
    /// By appends and by recoveries.
    pub written_bytes: u64,
    /// By reads.
    pub read_bytes: u64,
}

impl Links {
    pub fn new(cluster: ClusterId) -> Self {
        Self {
            cluster,
            refusal: None,
            by_id: FxHashMap::default(),
            by_node: BTreeMap::new(),
            reconnect_at: Time::NEVER,
            opened: 0,
            has_new: false,
            crossings: Crossings::default(),
        }
    }

    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    /// Whether a node's write link is open, and has not been silent for long. A link is closed only much later.
    pub fn reaches(&self, name: &str, env: &Env) -> bool {
        let link = self.by_node.get(name).and_then(|ids| self.by_id.get(&ids[Class::Write as usize]?));
        let is_recent = |since| env.now.time - since < env.timeouts.dead();
        env.nodes.get(name).is_some_and(|node| node.occupant().is_some())
            && link.is_some_and(|link| link.waiting_since.is_none_or(is_recent))
    }

    pub fn deadline(&self) -> Time {
        self.reconnect_at
    }

    /// Follows a storage node's record. A new process at that node gets new links.
    pub fn set_record(
        &mut self,
        name: NodeName,
        record: Option<StorageRecord>,
        env: &mut Env,
        out: &mut impl Peers,
    ) {
        let answering = env.nodes.get(&name).and_then(Node::occupant).map(|seat| seat.incarnation);
        let recorded = env.nodes.get(&name).map(|node| node.record.incarnation);
        let incarnation = record.as_ref().map(|record| record.incarnation);
        if incarnation != recorded && incarnation != answering || record.is_none() {
            // The process behind these links has ended, though their sockets may not show it.
            self.disconnect_node(&name, env, out);
        }
        env.nodes.set_record(name.clone(), record);
        if let Some(node) = env.nodes.get(&name) {
            self.open(&name, node, Class::Write, env.now.time, out);
        }
    }

    /// Deals with what concerns the link itself, and hands on any other reply with its sender.
    pub fn receive(
        &mut self,
        id: LinkId,
        reply: Reply,
        env: &mut Env,
        out: &mut impl Peers,
    ) -> Option<(NodeName, Reply)> {
        let link = self.by_id.get_mut(&id)?;
        link.waiting_since = None;
        if let Reply::Read(results) = &reply
            && env.is_far(&link.node)
        {
            let payloads = results.iter().flat_map(|result| &result.payloads);
            self.crossings.read_bytes += payloads.map(|payload| payload.bytes.len() as u64).sum::<u64>();
        }
        let mut node = env.nodes.get_mut(&link.node);
        if let Some(node) = &mut node {
            node.heard(env.now.time);
        }
        match (&reply, node) {
            (Reply::Pong { sync_micros, .. }, Some(node)) => {
                node.ponged(Duration::from_micros(*sync_micros), env.now.time)
            }
            (Reply::Read(results), Some(node)) => node.reads_ended(link.class, results.len(), env.now.time),
            (Reply::CopiedPart(_, copied), Some(node)) => node.copy_ended(copied.fence.shard),
            _ => {}
        }
        match reply {
            Reply::Welcome(welcome) if link.class == Class::Write && welcome.seat.node == link.node => {
                self.refusal = None;
                env.nodes.welcomed(welcome);
            }
            Reply::Welcome(_) | Reply::Scanned(_) => {}
            Reply::Unwelcome(reason) => {
                tracing::warn!(node = %link.node, "a storage node refused this broker: {reason}");
                self.refusal = Some(reason);
                self.disconnect(id, env, out);
            }
            Reply::Status(status) | Reply::Pong { status, .. } => env.nodes.set_status(&link.node, status),
            Reply::Load(sum) => env.on_load(sum),
            Reply::Behind => {
                // It says so even after a short pause, which is no sign of a shortage.
                let (now, long) = (env.now.time, env.timeouts.slow() / 2);
                if env.nodes.get(&link.node).is_some_and(|node| node.wait(now) >= long) {
                    env.nodes.mark_behind(&link.node, now);
                }
            }
            reply @ (Reply::Appended(_)
            | Reply::FencedPart(_)
            | Reply::CopiedPart(..)
            | Reply::Read(_)
            | Reply::Suspicions(_)) => return Some((link.node.clone(), reply)),
        }
        None
    }

    /// Part of a reply has arrived. A reply holds at least one whole entry, which can take long on a thin link.
    pub fn progressed(&mut self, id: LinkId, now: Time) {
        if let Some(since) = self.by_id.get_mut(&id).and_then(|link| link.waiting_since.as_mut()) {
            *since = now;
        }
    }

    /// Forgets a link. A write link is opened again after a pause.
    pub fn closed(&mut self, id: LinkId, env: &mut Env) {
        let Some(link) = self.by_id.remove(&id) else { return };
        self.by_node.get_mut(&link.node).expect("a link is listed under its node")[link.class as usize] =
            None;
        if let Some(node) = env.nodes.get_mut(&link.node) {
            node.reads_ended(link.class, usize::MAX, env.now.time);
        }
        if link.class == Class::Write {
            if env.nodes.get(&link.node).is_some_and(|node| node.occupant().is_some()) {
                tracing::warn!(node = %link.node, "lost the connection to a storage node");
            }
            env.nodes.disconnected(&link.node);
            let down = (env.nodes.iter().len() - env.nodes.connected()) as u32;
            let pause = env.timeouts.reconnect_with(down);
            self.reconnect_at = self.reconnect_at.min(env.now.time + pause);
        }
    }

    fn disconnect(&mut self, id: LinkId, env: &mut Env, out: &mut impl Peers) {
        out.disconnect(id);
        self.closed(id, env);
    }

    fn disconnect_node(&mut self, name: &str, env: &mut Env, out: &mut impl Peers) {
        for id in self.by_node.get(name).copied().into_iter().flatten().flatten() {
            self.disconnect(id, env, out);
        }
    }

    /// Gives up on the links that have been silent for too long.
    pub fn tick(&mut self, env: &mut Env, out: &mut impl Peers) {
        let now = env.now.time;
        for id in self.by_node.values().flatten().flatten().copied().collect::<Vec<_>>() {
            let Some(link) = self.by_id.get_mut(&id) else { continue };
            let waited = link.waiting_since.map_or(Duration::ZERO, |since| now - since);
            if link.class != Class::Write {
                if waited >= LEASE {
                    self.disconnect(id, env, out);
                }
            } else if waited >= LEASE {
                let node = link.node.clone();
                self.disconnect_node(&node, env, out);
            }
        }
    }

    /// Tells each connected node which shards to report on, where that has changed.
    pub fn watch(&mut self, mut wanted: BTreeMap<&NodeName, Vec<ShardId>>, out: &mut impl Peers) {
        for (node, ids) in &self.by_node {
            let Some(id) = ids[Class::Write as usize] else { continue };
            let link = self.by_id.get_mut(&id).expect("a listed link exists");
            let shards = wanted.remove(node).unwrap_or_default();
            if link.watched != shards {
                link.watched.clone_from(&shards);
                out.request(id, Request::Watch(shards));
            }
        }
    }

    /// Sends what the shards have queued.
    pub fn flush(&mut self, env: &mut Env, out: &mut impl Peers) {
        let now = env.now.time;
        if self.reconnect_at <= now {
            self.reconnect_at = Time::NEVER;
            for (name, node) in env.nodes.iter() {
                self.open(name, node, Class::Write, now, out);
            }
        }
        for name in env.nodes.take_pings(now) {
            let node = env.nodes.get(&name).expect("a pinged node is known");
            let id = self.open(&name, node, Class::Write, now, out);
            self.send(id, Request::Ping, now, out);
            if let Some(load) = env.load_for(&name) {
                out.request(id, Request::Load(load));
            }
        }
        let rack = env.rack.as_ref();
        env.nodes.send_outgoing(|name, node, outgoing| {
            let Some(incarnation) = node.occupant().map(|seat| seat.incarnation) else { return };
            if ledger::racks::are_apart(rack, node.record.rack.as_ref()) {
                self.crossings.written_bytes += outgoing.payload_bytes();
            }
            let write = self.open(name, node, Class::Write, now, out);
            if !outgoing.fences.is_empty() {
                self.send(write, Request::FenceInParts(outgoing.fences), now, out);
            }
            for (part, copy) in outgoing.copies {
                self.send(write, Request::CopyPart(part, copy), now, out);
            }
            if !outgoing.holds.is_empty() {
                out.request(write, Request::Hold(outgoing.holds));
            }
            for frame in outgoing.frames {
                self.send(write, Request::Append { incarnation, frame }, now, out);
            }
            for (class, reads) in
                [(Class::Tail, outgoing.tail_reads), (Class::Backlog, outgoing.backlog_reads)]
            {
                for request in Gather::into_requests(reads) {
                    let id = self.open(name, node, class, now, out);
                    self.send(id, request, now, out);
                }
            }
        });
    }

    fn open(
        &mut self,
        name: &NodeName,
        node: &Node,
        class: Class,
        now: Time,
        out: &mut impl Peers,
    ) -> LinkId {
        if let Some(id) = self.by_node.get(name).and_then(|ids| ids[class as usize]) {
            return id;
        }
        self.opened += 1;
        self.has_new = true;
        let id = LinkId(self.opened);
        self.by_node.entry(name.clone()).or_default()[class as usize] = Some(id);
        self.by_id.insert(id, Link { node: name.clone(), class, waiting_since: None, watched: Vec::new() });
        out.connect(id, &node.record.address);
        self.send(
            id,
            Request::Hello(Hello { version: VERSION, cluster: self.cluster, node: name.clone(), class }),
            now,
            out,
        );
        id
    }

    fn send(&mut self, id: LinkId, request: Request, now: Time, out: &mut impl Peers) {
        self.by_id.get_mut(&id).expect("requests go to open links").waiting_since.get_or_insert(now);
        out.request(id, request);
    }
}

#[cfg(test)]
mod tests {
    use ledger::meta::{MetaId, MetaRequest};
    use ledger::{Now, Replication};
    use records::catalogue::Question;

    use super::*;

    struct Nowhere;

    impl Peers for Nowhere {
        fn connect(&mut self, _: LinkId, _: &str) {}
        fn request(&mut self, _: LinkId, _: Request) {}
        fn disconnect(&mut self, _: LinkId) {}
        fn meta(&mut self, _: MetaId, _: MetaRequest) {}
        fn catalogue(&mut self, _: MetaId, _: Question) {}
    }

    #[test]
    fn a_link_is_kept_while_a_reply_is_arriving() {
        let mut env =
            Env::new(Now::default(), Replication::default(), Default::default(), Default::default(), 0);
        let (mut links, id, now) = (Links::new(ClusterId(1)), LinkId(1), env.now.time);
        let link = Link { node: "a".into(), class: Class::Write, waiting_since: Some(now), watched: vec![] };
        links.by_id.insert(id, link);
        links.by_node.insert("a".into(), [Some(id), None, None]);
        for second in 0..60 {
            env.now.time = now + Duration::from_secs(second);
            if second <= 30 {
                assert!(links.by_id.contains_key(&id));
                links.progressed(id, env.now.time);
            }
            links.tick(&mut env, &mut Nowhere);
        }
        assert!(links.by_id.is_empty());
    }
}
