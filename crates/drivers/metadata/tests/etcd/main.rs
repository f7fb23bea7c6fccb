//! The metadata store against real etcd processes.

mod catalogue;
mod checksums;
mod client;
mod cluster;
mod contract;
mod earlier_builds;
mod members;
mod races;
mod records;
mod roll_call;
mod starts;
mod vacancies;
