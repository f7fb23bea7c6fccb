//! The storage node's driver: sockets, threads and timers around the store crate.
