//! A topic that gets requests side by side keeps its producers *standing* between them.
//!
//! Such a request needs no read of etcd, no lookup and no attach, which are most of what a small one costs. A producer stands
//! only for a moment, since it keeps a deletion and an exclusive producer out, and only an attach is held to a new schema.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use records::TopicName;
use tokio::time::{Instant, sleep};

use super::link::Link;

/// A topic is busy for this long after a request, and its producers are closed within as long again.
const BUSY_FOR: Duration = Duration::from_millis(50);
/// No producer is used again once it is this old.
const AGE_MAX: Duration = Duration::from_secs(2);
/// Beyond so many producers for one topic, each is closed with its request.
const STANDING_MAX: usize = 256;

/// A producer without a name or a schema of the caller's, whose every message has had its receipt.
pub struct Standing {
    /// The producer is its latest.
    pub link: Link,
    /// The name that its topic has given it, and how often it has attached.
    pub name: String,
    pub epoch: u64,
    pub next_sequence_id: u64,
    pub attached_at: Instant,
}

/// Each busy topic, with when its last request ended.
static BUSY: Mutex<BTreeMap<TopicName, (Instant, Vec<Standing>)>> = Mutex::new(BTreeMap::new());

fn busy() -> MutexGuard<'static, BTreeMap<TopicName, (Instant, Vec<Standing>)>> {
    BUSY.lock().expect("a panic ends the process")
}

/// Whether a topic of exactly this name has a producer standing. It then has no partitions.
pub fn has_any(topic: &TopicName) -> bool {
    busy().get(topic).is_some_and(|(_, all)| !all.is_empty())
}

pub fn take(topic: &TopicName, token: Option<&str>) -> Option<Standing> {
    let mut busy = busy();
    let (_, all) = busy.get_mut(topic)?;
    let index =
        all.iter().rposition(|own| own.link.token() == token && own.attached_at.elapsed() < AGE_MAX)?;
    Some(all.swap_remove(index))
}

/// Notes that a producer's request has ended, and leaves it standing if another has ended since that `began`. Otherwise it is
/// closed, so a caller that publishes one request after another can at once delete the topic.
pub async fn leave(topic: &TopicName, producer: Standing, began: Instant) {
    let unneeded = {
        let (mut busy, now) = (busy(), Instant::now());
        match busy.get_mut(topic) {
            Some((used_at, all)) => {
                let has_company = std::mem::replace(used_at, now) > began;
                all.push(producer);
                all.pop_if(|_| !has_company)
                    .or_else(|| (all.len() > STANDING_MAX).then(|| all.swap_remove(0)))
            }
            None => {
                busy.insert(topic.clone(), (now, Vec::new()));
                Some(producer)
            }
        }
    };
    if let Some(producer) = unneeded {
        producer.link.close_producer().await;
    }
}

/// It never ends.
pub async fn close_idle_producers() {
    loop {
        sleep(BUSY_FOR).await;
        let mut idle = Vec::new();
        busy().retain(|_, (used_at, all)| {
            let is_busy = used_at.elapsed() < BUSY_FOR;
            idle.extend(all.extract_if(.., |own| !is_busy || own.attached_at.elapsed() >= AGE_MAX));
            is_busy
        });
        for producer in idle {
            // One frozen owner must not hold up the others.
            tokio::spawn(producer.link.close_producer());
        }
    }
}
