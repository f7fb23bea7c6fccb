//! Tests of whole clusters: real processes, sockets and disks, driven by the official Java client.
//!
//! `harness/` starts and breaks clusters, `java/` is the client's side, and `scenarios/` are the tests.

mod harness;

mod scenarios {
    mod bad_input;
    mod client_features;
    mod commands;
    mod disk_faults;
    mod lost_data;
    mod metadata_faults;
    mod node_faults;
    mod repair;
}
