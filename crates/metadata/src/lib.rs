//! The cluster's records in etcd.
