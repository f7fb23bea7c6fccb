//! Tests of whole clusters: real processes, sockets and disks, driven by stock clients.
//!
//! `harness/` starts and breaks clusters, and `scenarios/` are the tests. `java/`, `python/`, `go/` and `rust/`
//! are the clients' sides.

mod harness;

mod scenarios {
    mod admin;
    mod admin_input;
    mod archive;
    mod bad_input;
    mod behind;
    mod catalogue;
    mod client_features;
    mod commands;
    mod console;
    mod deduplication;
    mod deletion;
    mod disk_faults;
    mod door;
    mod example;
    mod formats;
    mod hostile;
    mod lifted_limits;
    mod lost_data;
    mod maintenance;
    mod merges;
    mod metadata_faults;
    mod monitoring;
    mod node_faults;
    mod operations;
    mod other_clients;
    mod overload;
    mod package;
    mod placement;
    mod rebuild;
    mod repair;
    mod retention;
    mod slow_links;
    mod standalone;
    mod syncs;
    mod terminal;
    mod two_histories;
    mod web_pages;
}
