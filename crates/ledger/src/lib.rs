//! The ledger protocol: write, fence, recover, read and reconcile, without I/O.
