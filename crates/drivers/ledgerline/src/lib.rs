//! The command line: one module for each subcommand, each with its `Args` and a `run`.

mod allocator;
mod broker;
pub mod cluster;
mod context;
mod exposure;
mod gateway;
mod interpret;
mod maintenance;
pub mod manifest;
mod meta;
mod place;
mod process;
mod rest;
mod retention;
mod security;
mod settings;
mod standalone;
mod storage;
mod terminal;
#[cfg(test)]
mod tests;
mod version;
mod waiting;
mod warm_memory;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// Durable publish and subscribe for stock Pulsar clients.
#[derive(Parser)]
#[command(name = "ledgerline", version = version::TEXT.as_str())]
struct Line {
    /// The saved context to use, in place of the current one.
    #[arg(
        long = "context",
        id = "chosen_context",
        global = true,
        value_name = "NAME",
        help_heading = "Connection"
    )]
    context: Option<String>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run everything in one process, with a single copy of the data: for laptops and tests.
    Standalone(standalone::Args),
    /// Lay out, start, inspect and stop a whole cluster.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Save how to reach a cluster, so that other commands need no flags for that.
    #[command(subcommand)]
    Context(context::Command),
    /// Publish messages, or lines of standard input, to a topic.
    Produce(terminal::produce::Args),
    /// Print a topic's messages.
    Consume(terminal::consume::Args),
    /// List, create, inspect and delete topics.
    Topics(rest::Args<rest::topics::Verb>),
    /// List, create and delete feeds, through which one subscription reads many topics.
    Feeds(rest::Args<rest::feeds::Verb>),
    /// List, create, move and delete subscriptions.
    Subscriptions(rest::Args<rest::subscriptions::Verb>),
    /// List, create and delete namespaces, and set their policies.
    Namespaces(rest::Args<rest::namespaces::Verb>),
    /// List, create and delete tenants.
    Tenants(rest::Args<rest::tenants::Verb>),
    /// Move a namespace here from Apache Pulsar, or back to it, with every subscription's acks.
    #[command(subcommand)]
    Migrate(Box<migrate::Command>),
    /// Put a cluster under load, check every message, and report latency, stalls and CPU.
    Bench(Box<load_generator::Args>),
    /// Run a broker: it serves Pulsar clients, and keeps nothing on disk.
    Broker(broker::Args),
    /// Run a storage node: it keeps ledgers' entries on one disk.
    Storage(storage::Args),
    /// Run a member of the metadata store: it supervises etcd, and keeps it from voting with an old disk.
    Meta(meta::Args),
    /// Run a gateway: it gives clients one address, and gets them off a broker that has died in silence.
    Gateway(gateway::Args),
    /// Make a cluster's certificates, and tokens for its clients.
    #[command(subcommand)]
    Security(security::Command),
    /// Show or set how long a namespace keeps its messages.
    #[command(subcommand)]
    Retention(retention::Command),
    /// Print a script that makes a shell complete these commands: source <(ledgerline completions bash).
    Completions { shell: clap_complete::Shell },
}

/// Runs the subcommand that the process's arguments name.
pub fn main() -> ExitCode {
    let Line { context, command } = Line::parse();
    context::choose(context);
    transport::build::install(version::COMMIT);
    process::prepare();
    let outcome = match command {
        Command::Context(command) => context::run(command),
        Command::Standalone(args) => standalone::run(&args),
        Command::Cluster(command) => cluster::run(command),
        Command::Produce(args) => terminal::produce::run(args),
        Command::Consume(args) => terminal::consume::run(args),
        Command::Topics(args) => args.run(rest::topics::run),
        Command::Feeds(args) => args.run(rest::feeds::run),
        Command::Subscriptions(args) => args.run(rest::subscriptions::run),
        Command::Namespaces(args) => args.run(rest::namespaces::run),
        Command::Tenants(args) => args.run(rest::tenants::run),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Line::command(), "ledgerline", &mut std::io::stdout());
            Ok(())
        }
        Command::Bench(mut args) => {
            args.target().map_or(Ok(()), terminal::aim).and_then(|()| load_generator::run(*args))
        }
        Command::Migrate(command) => migrate::run(*command),
        Command::Broker(args) => broker::run(&args),
        Command::Gateway(args) => gateway::run(&args),
        Command::Storage(args) => storage::run(&args),
        Command::Security(command) => security::run(command),
        Command::Meta(args) => meta::run(&args),
        Command::Retention(command) => retention::run(&command),
    };
    match outcome {
        Ok(()) => {
            transport::log::finish();
            ExitCode::SUCCESS
        }
        Err(error) => process::fail(&error),
    }
}
