//! Carrying the lanes' relayed requests to other brokers, on the admin API's thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kafka::AdminRequest;
use lane::{ClientId, Input};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use topics::admin::{Request, RequestId};
use transport::call;

use crate::handle::LaneHandle;

/// How many calls a broker makes at a time.
const SOCKETS: usize = 32;
/// The same for the calls that it makes to itself, and the most that one of those brings.
const ADMIN_SOCKETS: usize = 16;
const ANSWER_BYTES_MAX: usize = 1 << 20;

/// Each lane bounds its relayed requests, and so the tasks here.
#[derive(Clone)]
pub struct Relays {
    thread: Handle,
    broker: Arc<dyn admin_api::Broker>,
    sockets: Arc<Semaphore>,
    admin_sockets: Arc<Semaphore>,
    under_way: Arc<AtomicUsize>,
}

impl Relays {
    pub fn new(thread: Handle, broker: Arc<dyn admin_api::Broker>) -> Self {
        Self {
            thread,
            broker,
            sockets: Arc::new(Semaphore::new(SOCKETS)),
            admin_sockets: Arc::new(Semaphore::new(ADMIN_SOCKETS)),
            under_way: Arc::default(),
        }
    }

    /// Asks the topic's owner, and gives the lane its answer.
    pub fn send(&self, id: RequestId, request: Request, lane: LaneHandle) {
        let Self { broker, sockets, under_way, .. } = self.clone();
        under_way.fetch_add(1, Ordering::Relaxed);
        self.thread.spawn(async move {
            let outcome = admin_api::relay(&*broker, &sockets, request).await;
            lane.send(vec![Input::Relayed(id, outcome)]);
            under_way.fetch_sub(1, Ordering::Relaxed);
        });
    }

    /// Calls the admin API at `address` for a client of Kafka's, and gives the lane its answer.
    pub fn administer(
        &self,
        (client, number): (ClientId, u64),
        address: &str,
        token: Option<&str>,
        AdminRequest { method, path, body }: AdminRequest,
        lane: LaneHandle,
    ) {
        let mut head = call::Request::builder().method(method).uri(format!("http://{address}{path}"));
        head = head.header("content-type", "application/json");
        if let Some(token) = token {
            head = head.header("authorization", format!("Bearer {token}"));
        }
        let (sockets, patience) = (self.admin_sockets.clone(), 2 * self.broker.patience());
        self.thread.spawn(async move {
            // One that had to wait long is not begun, since its client may have gone and tried again.
            let answer = match tokio::time::timeout(patience, sockets.acquire()).await {
                Ok(_socket) => call::send(head, body, patience, ANSWER_BYTES_MAX)
                    .await
                    .map_err(|error| error.to_string()),
                Err(_) => Err("too many of Kafka's clients are changing topics; try again".into()),
            };
            let (status, text) = match answer {
                Ok(answer) => (answer.status().as_u16(), String::from_utf8_lossy(answer.body()).into_owned()),
                Err(reason) => (503, reason),
            };
            lane.send(vec![Input::Administered(client, number, status, text)]);
        });
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.load(Ordering::Relaxed) == 0
    }
}
