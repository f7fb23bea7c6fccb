//! Relaying the callers whom the kernel has not forwarded.
//!
//! A relay holds one buffer for each direction, and reads no more until that is written, so TCP pushes back on the sender.
//! When one side has gone, what it has sent is still passed on. That may be a device's goodbye, or a consumer's last acks.
//!
//! A relay ends with the broker's side. So the brokers' limits on callers who have not logged in bound the relays too.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{future, io, thread};

use control::gateway::Plan;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};

const BUFFER_BYTES: usize = 16 << 10;
const THREADS_MAX: usize = 16;
/// Long enough for one lost packet.
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);
/// Once one side has failed, the other has this long to take its last bytes.
const LAST_BYTES_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// So many relays may outlast their brokers' sides at a time. To close at once resets a caller who is still sending, which
/// can cost it the broker's last words.
static LINGERING: Semaphore = Semaphore::const_new(256);

/// The threads that relay, and what they share.
#[derive(Clone)]
pub struct Relays {
    threads: Arc<[Handle]>,
    plan: watch::Receiver<Plan>,
    relayed: Arc<AtomicU64>,
}

impl Relays {
    pub fn start(plan: watch::Receiver<Plan>) -> io::Result<Self> {
        let count = thread::available_parallelism().map_or(1, |cores| cores.get().min(THREADS_MAX));
        let threads = (0..count).map(|_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            thread::Builder::new()
                .name("relay".into())
                .spawn(move || runtime.block_on(future::pending::<()>()))?;
            Ok(handle)
        });
        Ok(Self { threads: threads.collect::<io::Result<_>>()?, plan, relayed: Arc::default() })
    }

    /// How many callers have been relayed.
    pub fn count(&self) -> u64 {
        self.relayed.load(Ordering::Relaxed)
    }

    /// Serves one port until the future is dropped.
    pub async fn serve(self, port: u16, listener: TcpListener) {
        for turn in 0_usize.. {
            let Ok(caller) = listener.accept().await.and_then(|(caller, _)| caller.into_std()) else {
                // The process has run out of file descriptors, or the caller has left.
                sleep(RETRY_AFTER).await;
                continue;
            };
            let Some(onward) = self.plan.borrow().offered.get(&port).map(|all| all[turn % all.len()]) else {
                continue;
            };
            let thread = self.relayed.fetch_add(1, Ordering::Relaxed) as usize % self.threads.len();
            let mut plan = self.plan.clone();
            let announces = plan.borrow().announced_to.contains(&onward);
            self.threads[thread].spawn(async move {
                tokio::select! {
                    _ = relay(caller, onward, announces) => {}
                    _ = plan.wait_for(|plan| !plan.kept.contains(&(port, onward))) => {}
                }
            });
        }
    }
}

async fn relay(caller: std::net::TcpStream, onward: SocketAddr, announces: bool) -> io::Result<()> {
    let mut caller = TcpStream::from_std(caller)?;
    let mut broker = timeout(CONNECT_PATIENCE, TcpStream::connect(onward)).await??;
    caller.set_nodelay(true)?;
    broker.set_nodelay(true)?;
    if announces {
        broker.write_all(&transport::proxy::header(caller.peer_addr()?, caller.local_addr()?)?).await?;
    }
    pass_both_ways(caller.split(), broker.split()).await;
    Ok(())
}

async fn pass_both_ways(
    (from_caller, to_caller): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
    (from_broker, to_broker): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
) {
    let (failure, has_caller_ended) = (Notify::new(), Notify::new());
    let up = async {
        pass(from_caller, to_broker, &failure).await;
        has_caller_ended.notify_one();
        future::pending().await
    };
    let down = async {
        pass(from_broker, to_caller, &failure).await;
        if let Ok(_place) = LINGERING.try_acquire() {
            timeout(LAST_BYTES_PATIENCE, has_caller_ended.notified()).await.ok();
        }
    };
    let patience = async {
        failure.notified().await;
        sleep(LAST_BYTES_PATIENCE).await
    };
    tokio::select! {
        () = up => {}
        () = down => {}
        () = patience => {}
    }
}

/// Passes bytes on until their sender ends. It reads on after a failed write, since to close a socket with unread bytes would
/// discard what has yet to leave by it.
async fn pass(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, failure: &Notify) {
    let (mut buffer, mut is_heard) = (vec![0; BUFFER_BYTES], true);
    while let Ok(count @ 1..) = from.read(&mut buffer).await.inspect_err(|_| failure.notify_one()) {
        is_heard =
            is_heard && to.write_all(&buffer[..count]).await.inspect_err(|_| failure.notify_one()).is_ok();
    }
    to.shutdown().await.ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_goodbye_that_waits_for_room_is_passed_on_although_its_sender_can_be_sent_nothing() {
        let (to_caller, _) = tokio::io::duplex(1);
        let (to_broker, mut at_broker) = tokio::io::duplex(1);
        let mut arrived = Vec::new();
        let relay = pass_both_ways((&b"goodbye"[..], to_caller), (&b"an order"[..], to_broker));
        tokio::join!(relay, at_broker.read_to_end(&mut arrived)).1.unwrap();
        assert_eq!(arrived, b"goodbye");
    }

    #[tokio::test(start_paused = true)]
    async fn a_relay_whose_caller_has_gone_ends_although_its_broker_reads_nothing() {
        let (to_caller, _) = tokio::io::duplex(1);
        let (to_broker, _unread) = tokio::io::duplex(1);
        pass_both_ways((&b"goodbye"[..], to_caller), (&b"an order"[..], to_broker)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_relay_passes_the_brokers_last_words_on_and_ends_although_its_caller_stays() {
        let (caller, mut at_caller) = tokio::io::duplex(100);
        let relay = pass_both_ways(tokio::io::split(caller), (&b"goodbye"[..], tokio::io::sink()));
        assert!(timeout(2 * LAST_BYTES_PATIENCE, relay).await.is_ok());
        let mut heard = String::new();
        at_caller.read_to_string(&mut heard).await.unwrap();
        assert_eq!(heard, "goodbye");
    }
}
