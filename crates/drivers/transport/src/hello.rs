//! The start of a caller's TLS handshake. How it goes on depends on what the caller offers.

use std::io::{self, ErrorKind};

use rustls::ServerConnection;
use rustls::server::{AcceptedAlert, Acceptor};

use crate::credentials::{Callers, Credentials};
use crate::logins;
use crate::stream::Stream;

/// A connection whose caller has yet to say hello.
pub(crate) struct Hello {
    acceptor: Acceptor,
    credentials: &'static Credentials,
    callers: Callers,
}

impl Hello {
    pub fn new(credentials: &'static Credentials, callers: Callers) -> Box<Self> {
        Box::new(Self { acceptor: Acceptor::default(), credentials, callers })
    }

    /// Fails with [`ErrorKind::WouldBlock`] until the hello is whole. `rustls` takes at most 64 KiB for one.
    pub fn read(&mut self, stream: &mut Stream, has_ended: bool) -> io::Result<ServerConnection> {
        let accepted = loop {
            if self.acceptor.read_tls(stream)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if let Some(accepted) = self.acceptor.accept().map_err(|fault| refuse(fault, stream))? {
                break accepted;
            }
        };
        // In a crowd, callers give up while they wait. Shaking hands with those would make the next ones give up too.
        if has_ended {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let config = self.credentials.server(self.callers, &accepted.client_hello())?;
        accepted.into_connection(config).map_err(|fault| refuse(fault, stream))
    }
}

impl std::fmt::Debug for Hello {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.callers.fmt(formatter)
    }
}

fn refuse((error, mut alert): (rustls::Error, AcceptedAlert), stream: &mut Stream) -> io::Error {
    let error = io::Error::new(ErrorKind::InvalidData, error);
    logins::fail_handshake(stream.peer_addr().ok(), &error);
    // The alert tells the peer why, if it gets through.
    alert.write_all(stream).ok();
    error
}
