//! Two topics behind the trait [`Server`], with the faults that can come between any two calls.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};

use message::Body;
use migration::{
    BOOKMARK, Bits, Consumer, Cursor, Ends, Entry, Error, Id, Kind, Producer, Result, Server, Stats,
    Subscription,
};
use pulsar_wire::Schema;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus as Random;

use crate::topic::Topic;

#[derive(Clone)]
pub struct World {
    pub topics: [Topic; 2],
    pub source: usize,
    pub leg: u32,
    pub random: Random,
    /// The process is killed at the call that finds this at zero. Every later call fails.
    pub fuse: Option<u32>,
    pub calls: u32,
    /// The odds that a call finds the source's oldest messages expired.
    pub expiry: f64,
    /// The odds that the target refuses a send, and stores the next.
    pub refusal: f64,
    pub has_hole: bool,
}

impl World {
    /// Returns whether the call is the one at which the process dies, and has half of its effect.
    fn call(&mut self) -> Result<bool> {
        self.calls += 1;
        match &mut self.fuse {
            Some(0) => return Err(Error::Transient("the process is dead".into())),
            Some(left) => *left -= 1,
            None => {}
        }
        for topic in &mut self.topics {
            if !topic.pending.is_empty() && self.random.random_bool(0.1) {
                let body = topic.pending.remove(0);
                topic.append(body, false);
            }
        }
        if self.random.random_bool(self.expiry) {
            let source = &mut self.topics[self.source];
            for name in source.subscriptions.keys().cloned().collect::<Vec<_>>() {
                // A chunked message expires whole.
                let is_plain = |id: &Id| source.log[id].body.metadata().unwrap().chunk.is_none();
                let first = source.subscriptions[&name].unacked.keys().next().copied().filter(is_plain);
                first.inspect(|&id| source.ack(&name, id, None));
            }
            source.save();
        }
        Ok(self.fuse == Some(0))
    }
}

#[derive(Clone, Copy)]
pub struct Side<'a>(pub &'a RefCell<World>, pub usize);

impl<'a> Side<'a> {
    fn topic(self) -> Result<RefMut<'a, Topic>> {
        let mut world = self.0.borrow_mut();
        world.call()?;
        Ok(RefMut::map(world, |world| &mut world.topics[self.1]))
    }

    /// The same, for a call that changes the topic.
    fn changed(self) -> Result<RefMut<'a, Topic>> {
        assert_ne!(self.0.borrow().source, self.1, "the source is only read");
        self.topic()
    }
}

impl<'a> Server for Side<'a> {
    type Consumer = Attached<'a>;
    type Producer = Claim<'a>;

    fn stats(&self) -> Result<Stats> {
        let topic = self.topic()?;
        let each = topic.subscriptions.iter().map(|(name, cursor)| {
            (name.clone(), Subscription { backlog: cursor.unacked.len() as u64, ..Subscription::default() })
        });
        Ok(Stats { subscriptions: each.collect(), life: topic.life, ..Stats::default() })
    }

    fn attach(&self, cursor: Cursor) -> Result<Attached<'a>> {
        let (name, from) = match cursor {
            Cursor::Reader(start) => (None, start),
            Cursor::End => (None, Some(Id { ledger: i64::MAX, entry: 0 })),
            Cursor::Durable { name, starts_at_end, .. } => {
                if !self.topic()?.subscriptions.contains_key(name) {
                    self.changed()?.subscribe(name, starts_at_end);
                }
                (Some(name.to_owned()), None)
            }
        };
        self.topic()?;
        Ok(Attached {
            side: *self,
            name,
            from: from.unwrap_or(Id { ledger: 0, entry: 0 }),
            sent: VecDeque::new(),
            silences: 0,
        })
    }

    fn claim(&self, _: Option<&Schema>) -> Result<Claim<'a>> {
        let mut topic = self.changed()?;
        for body in std::mem::take(&mut topic.pending) {
            topic.append(body, false);
        }
        drop(topic);
        Ok(Claim(*self, self.0.borrow_mut().random.random()))
    }

    fn schema(&self, version: Option<u64>) -> Result<Option<(u64, Schema)>> {
        let topic = self.topic()?;
        let mut all = (topic.first_version..).zip(topic.schemas.iter().cloned());
        Ok(if version.is_none() { all.last() } else { all.find(|(number, _)| Some(*number) == version) })
    }

    fn register(&self, schema: &Schema) -> Result<u64> {
        Ok(self.changed()?.register(schema))
    }

    fn kind(&self) -> Result<Kind> {
        Ok(self.0.borrow().topics[self.1].kind)
    }

    fn reload(&self) -> Result<()> {
        let has_crashed = self.0.borrow_mut().random.random_bool(0.01);
        let mut topic = self.changed()?;
        if has_crashed {
            topic.crash()
        } else {
            topic.save()
        }
        for cursor in topic.subscriptions.values_mut() {
            cursor.unacked.values_mut().for_each(|left| *left = Bits::All);
            cursor.saved = cursor.unacked.clone();
        }
        Ok(())
    }

    fn skip_durably(&self, subscription: &str, last: Id) -> Result<()> {
        let mut topic = self.changed()?;
        topic.ack_through(subscription, last);
        let cursor = topic.subscriptions.get_mut(subscription).unwrap();
        cursor.saved = cursor.unacked.clone();
        Ok(())
    }

    fn note(&self) -> Result<Option<String>> {
        Ok(self.topic()?.note.clone())
    }

    fn set_note(&self, note: &str) -> Result<()> {
        self.changed()?.note = Some(note.into());
        Ok(())
    }

    fn set_properties(&self, _: &str, _: &BTreeMap<String, String>) -> Result<()> {
        unreachable!("no subscription here has properties")
    }

    fn delete_bookmark(&self) -> Result<()> {
        self.changed()?.subscriptions.remove(BOOKMARK);
        Ok(())
    }
}

pub struct Attached<'a> {
    side: Side<'a>,
    /// `None` for a reader.
    name: Option<String>,
    from: Id,
    sent: VecDeque<Entry>,
    silences: u32,
}

impl Consumer for Attached<'_> {
    fn ends(&mut self) -> Result<Ends> {
        let topic = self.side.topic()?;
        Ok(Ends {
            last: topic.last(),
            acked_through: self.name.as_ref().and_then(|name| topic.acked_through(name)),
        })
    }

    fn poll(&mut self) -> Result<Option<Entry>> {
        let is_slow = self.side.0.borrow_mut().random.random_bool(0.1);
        let mut topic = self.side.topic()?;
        while self.sent.is_empty() && !is_slow {
            let next = match &self.name {
                Some(name) => topic.subscriptions[name]
                    .unacked
                    .range(self.from..)
                    .next()
                    .map(|(&id, bits)| (id, bits.clone())),
                None => topic.log.range(self.from..).next().map(|(&id, _)| (id, Bits::All)),
            };
            let Some((id, unacked)) = next else {
                self.silences += 1;
                return if self.silences < 10 {
                    Ok(None)
                } else {
                    Err(Error::Transient("nothing comes".into()))
                };
            };
            self.from = Id { entry: id.entry + 1, ..id };
            match &self.name {
                _ if topic.is_sent_alone(id) => self.sent.extend(topic.delivery(id, unacked)),
                Some(name) => topic.ack(name, id, None),
                None => {}
            }
        }
        Ok(if is_slow { None } else { self.sent.pop_front() })
    }

    fn ack_through(&mut self, id: Id) -> Result<()> {
        self.side.changed()?.ack_through(self.name.as_ref().unwrap(), id);
        Ok(())
    }

    fn ack(&mut self, entries: &[(Id, Option<Bits>)]) -> Result<()> {
        for (id, left) in entries {
            self.side.changed()?.ack(self.name.as_ref().unwrap(), *id, left.as_ref());
        }
        Ok(())
    }
}

pub struct Claim<'a>(Side<'a>, u64);

impl Producer for Claim<'_> {
    fn bytes_max(&self) -> usize {
        1 << 20
    }

    fn nonce(&self) -> u64 {
        self.1
    }

    fn publish(&mut self, bodies: &[Body]) -> Result<Id> {
        let world = &mut *self.0.0.borrow_mut();
        let is_dying = world.call()?;
        let (topic, random) = (&mut world.topics[self.0.1], &mut world.random);
        let mut bodies = bodies.to_vec();
        let is_refused = topic.kind == Kind::Pulsar && bodies.len() > 1 && random.random_bool(world.refusal);
        if is_refused {
            bodies.remove(random.random_range(0..bodies.len() - 1));
            world.has_hole = true;
        } else if is_dying {
            bodies.truncate(random.random_range(0..=bodies.len()));
            if topic.kind == Kind::Pulsar {
                topic.pending = bodies.split_off(random.random_range(0..=bodies.len()));
            }
        }
        let last = bodies.into_iter().map(|body| topic.append(body, false)).last();
        if is_dying || is_refused {
            Err(Error::Transient("a receipt is missing".into()))
        } else {
            Ok(last.unwrap())
        }
    }
}
