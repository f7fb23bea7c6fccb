//! The broker's driver: sockets, threads and timers around the shard crate.
