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
    routes.layer(middleware::from_fn(move |request: Request, next: Next| {
        let thread = thread.clone();
        async move { run_on(&thread, next.run(request)).await }
    }))
}

/// The work is abandoned if its caller is.
async fn run_on<T: Send + 'static>(thread: &Handle, work: impl Future<Output = T> + Send + 'static) -> T {
    let mut task = JoinSet::new();
    task.spawn_on(work, thread);
    task.join_next().await.expect("just spawned").expect("a panic ends the process")
}
