//! Relaying the callers whom the kernel has not forwarded.
//!
//! A relay holds one buffer for each direction, and reads no more until that is written, so TCP pushes back on the sender.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{future, io, thread};

use control::gateway::Plan;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const BUFFER_BYTES: usize = 16 << 10;
const THREADS_MAX: usize = 16;
/// Long enough for one lost packet.
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);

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

async fn relay(caller: std::net::TcpStream, onward: SocketAddr, announces: bool) -> io::Result<(u64, u64)> {
    let mut caller = TcpStream::from_std(caller)?;
    let mut broker = timeout(CONNECT_PATIENCE, TcpStream::connect(onward)).await??;
    caller.set_nodelay(true)?;
    broker.set_nodelay(true)?;
    if announces {
        broker.write_all(&transport::proxy::header(caller.peer_addr()?, caller.local_addr()?)?).await?;
    }
    tokio::io::copy_bidirectional_with_sizes(&mut caller, &mut broker, BUFFER_BYTES, BUFFER_BYTES).await
}
