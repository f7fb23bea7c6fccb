//! Carrying the requests of Kafka's admins to the broker's admin API, on that API's thread.
//!
//! Each holder has a queue of its own, and a share of the memory for what waits. So no holder's requests delay another's.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use budget::{Budget, Charge};
use kafka::AdminRequest;
use lane::{ClientId, Input};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use transport::{Inside, call};

use crate::handle::LaneHandle;

/// How many of one holder's requests the API has at a time.
const AT_ONCE: usize = 8;
const ANSWER_BYTES_MAX: usize = 1 << 20;
/// What all requests may take until they are answered.
const WAITING_BYTES_MAX: usize = 64 << 20;
const REQUEST_BYTES: usize = 4 << 10;

/// The client for which a request is made.
pub struct Asker<'a> {
    pub client: ClientId,
    pub number: u64,
    pub holder: &'a str,
    pub token: Option<&'a str>,
    pub address: Option<SocketAddr>,
}

#[derive(Clone)]
pub struct Errands {
    thread: Handle,
    api: Inside,
    patience: Duration,
    holders: Arc<Mutex<Holders>>,
}

struct Holders {
    memory: Budget,
    queues: BTreeMap<String, Weak<Semaphore>>,
}

impl Holders {
    /// The holder's queue and its charge for a request, unless it has too many.
    fn admit(&mut self, holder: &str, bytes: usize) -> Option<(Arc<Semaphore>, Charge)> {
        let charge = self.memory.account(holder).try_charge(REQUEST_BYTES + bytes)?;
        let queue = self.queues.get(holder).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(AT_ONCE));
            self.queues.retain(|_, queue| queue.strong_count() > 0);
            self.queues.insert(holder.into(), Arc::downgrade(&queue));
            queue
        });
        Some((queue, charge))
    }
}

impl Errands {
    /// A request waits for its turn for so much `patience`, and as long again for its answer.
    pub fn new(thread: Handle, api: Inside, patience: Duration) -> Self {
        let holders = Holders { memory: Budget::new(WAITING_BYTES_MAX), queues: BTreeMap::new() };
        Self { thread, api, patience, holders: Arc::new(Mutex::new(holders)) }
    }

    /// Gives the lane the API's answer later. Returns false, and does nothing, if the holder has too many requests open.
    pub fn send(&self, asker: &Asker, request: AdminRequest, lane: LaneHandle) -> bool {
        let (&Asker { client, number, holder, token, address }, AdminRequest { method, path, body }) =
            (asker, request);
        let bytes = path.len() + body.len() + token.map_or(0, str::len);
        let admitted = self.holders.lock().expect("a panic ends the process").admit(holder, bytes);
        let Some((queue, charge)) = admitted else { return false };
        let mut head =
            call::Request::builder().method(method).uri(path).header("content-type", "application/json");
        if let Some(token) = token {
            head = head.header("authorization", format!("Bearer {token}"));
        }
        let (api, patience) = (self.api.clone(), self.patience);
        self.thread.spawn(async move {
            // One that had to wait long is not begun, since its client may have gone and tried again.
            let answer = match timeout(patience, queue.acquire()).await {
                Ok(_turn) => {
                    match timeout(patience, Box::pin(api.ask(address, head, body, ANSWER_BYTES_MAX))).await {
                        Ok(answer) => answer.map_err(|error| error.to_string()),
                        Err(_) => Err(format!("no answer came in {patience:?}")),
                    }
                }
                Err(_) => Err("too many of this client's changes of topics wait; try again".into()),
            };
            let (status, text) = match answer {
                Ok((status, body)) => (status.as_u16(), String::from_utf8_lossy(&body).into_owned()),
                Err(reason) => (503, reason),
            };
            lane.send_answer(Input::Administered(client, number, status, text), Default::default());
            drop(charge);
        });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_that_has_all_the_requests_that_it_may_leaves_another_its_turn() {
        let mut holders = Holders { memory: Budget::new(WAITING_BYTES_MAX), queues: BTreeMap::new() };
        let flood = Vec::from_iter(std::iter::from_fn(|| holders.admit("guest", 0)));
        let turns = Vec::from_iter(flood.iter().map_while(|(queue, _)| queue.try_acquire().ok()));
        assert_eq!(turns.len(), AT_ONCE);
        assert!(holders.admit("keeper", 0).unwrap().0.try_acquire().is_ok());
    }
}
