//! A load generator and checker that speaks only the Pulsar protocol.
