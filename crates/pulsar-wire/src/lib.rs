//! The codec of the Pulsar binary protocol.
