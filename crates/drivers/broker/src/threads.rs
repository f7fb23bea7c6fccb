//! The threads that do what clients ask of the catalogue and of the admin API.
//!
//! Clients decide how much of that there is, so none of it runs on the control thread, whose claims and rolls
//! every takeover waits for. The admin API's answers can be long, so it does not share a thread with the
//! catalogue either, which attaches wait for.

use std::{future, io, thread};

use metadata::catalogue::{Limits, Service};
use metadata::{Client, Fatal, Location};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;
use transport::own_core::keep_clear_of_lanes;
use transport::status::Router;
use transport::status::axum::extract::Request;
use transport::status::axum::middleware::{self, Next};

/// Starts a thread that runs tasks until the process ends.
pub fn spawn(name: &str) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_unpark(keep_clear_of_lanes)
        .thread_name(format!("{name}-worker"))
        .build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(future::pending::<()>()))?;
    Ok(handle)
}

/// Starts the catalogue on `thread`, with connections to etcd of its own. `control` is the broker's first client.
pub async fn start_catalogue(
    thread: &Handle,
    etcd: Location,
    control: &Client,
    limits: Limits,
) -> Result<Service, Fatal> {
    let cluster = control.settings().id;
    run_on(thread, async move { Ok(Service::new(etcd.connect(Some(cluster)).await?, limits)) }).await
}

/// The same routes, with their handlers run on `thread`.
pub fn serve_on(thread: Handle, routes: Router) -> Router {
    routes
        .layer(middleware::from_fn(move |request: Request, next: Next| {
            let thread = thread.clone();
            async move { run_on(&thread, next.run(request)).await }
        }))
        .layer(middleware::from_fn(admin_api::watch_caller))
}

/// The work is abandoned if its caller is.
async fn run_on<T: Send + 'static>(thread: &Handle, work: impl Future<Output = T> + Send + 'static) -> T {
    let mut task = JoinSet::new();
    task.spawn_on(work, thread);
    task.join_next().await.expect("just spawned").expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use transport::status::axum::routing::get;
    use transport::status::axum::{self, Extension};

    use super::*;

    #[tokio::test]
    async fn a_hang_up_is_noted_although_the_handlers_thread_gets_no_turn() {
        let (callers, mut arrived) = tokio::sync::mpsc::unbounded_channel();
        let (_held, release) = mpsc::channel::<()>();
        let release = Arc::new(std::sync::Mutex::new(release));
        let handler = move |Extension(caller): Extension<Arc<admin_api::Caller>>| async move {
            callers.send(caller).unwrap();
            let _ = release.lock().unwrap().recv();
        };
        let routes = serve_on(spawn("starved").unwrap(), Router::new().route("/", get(handler)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(axum::serve(listener, routes).into_future());

        socket.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        let caller = arrived.recv().await.unwrap();
        assert!(!caller.has_left());
        socket.shutdown().await.unwrap();
        assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
        assert!(caller.has_left());
    }
}
