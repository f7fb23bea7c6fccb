//! Sockets and the HTTP status port, shared by the drivers.
