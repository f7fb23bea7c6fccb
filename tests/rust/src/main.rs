//! The client pulsar-rs, called by the harness as `harness/client.rs` describes.

mod common;
mod features;
mod stream;

use anyhow::Result;
use pulsar::{Authentication, ConnectionRetryOptions, Pulsar, TokioExecutor};

use crate::stream::Stream;

fn main() -> Result<()> {
    env_logger::builder().format_timestamp_millis().parse_filters("warn").parse_default_env().init();
    let arguments: Vec<String> = std::env::args().collect();
    // This client takes one host.
    let url = arguments[1].split(',').next().unwrap_or_default();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    // By default it dials a dead broker for 40 s before it looks the topic up again.
    let retries = ConnectionRetryOptions { max_retries: 3, ..Default::default() };
    let mut builder = Pulsar::builder(url, TokioExecutor).with_connection_retry_options(retries);
    if url.starts_with("pulsar+ssl:") {
        let token = Authentication { name: "token".into(), data: std::fs::read("token")? };
        builder = builder.with_auth(token).with_certificate_chain_file("authority.pem")?;
    }
    let client = runtime.block_on(builder.build())?;
    let mut stream =
        (arguments[2] == "Stream").then(|| runtime.block_on(Stream::start(&client))).transpose()?;
    for method in std::io::stdin().lines() {
        let outcome = match (method?.as_str(), &mut stream) {
            ("advance", Some(stream)) => runtime.block_on(stream.advance()).map(|()| ""),
            ("finish", Some(stream)) => runtime.block_on(stream.finish(&client)).map(|()| ""),
            ("?", _) => Ok(features::NAMES.trim_end()),
            (name, _) => runtime.block_on(features::run(name, &client)).map(|()| ""),
        };
        match outcome {
            Ok(result) => println!("ok {result}"),
            Err(failure) => println!("failed {failure:#}"),
        }
    }
    std::process::exit(0)
}
