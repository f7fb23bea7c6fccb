//! The metadata store against real etcd processes.

mod client;
mod cluster;
mod contract;
mod members;
mod records;
