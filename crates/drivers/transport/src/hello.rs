//! What a caller sends before its protocol begins: a proxy's header, and the start of the TLS handshake. How that goes on
//! depends on what the caller offers.

use std::io::{self, ErrorKind};

use rustls::ServerConnection;
use rustls::server::{AcceptedAlert, Acceptor};

use crate::credentials::{Callers, Credentials};
use crate::stream::Stream;
use crate::{logins, proxy};

/// A connection whose caller has yet to say hello.
pub(crate) struct Hello {
    acceptor: Acceptor,
    credentials: Option<&'static Credentials>,
    callers: Callers,
    /// Whether a proxy's header may come next.
    awaits_header: bool,
}

impl Hello {
    /// `None` if the caller's protocol begins at once.
    pub fn new(
        credentials: Option<&'static Credentials>,
        callers: Callers,
        is_proxy: bool,
    ) -> Option<Box<Self>> {
        (credentials.is_some() || is_proxy).then(|| {
            Box::new(Self { acceptor: Acceptor::default(), credentials, callers, awaits_header: is_proxy })
        })
    }

    /// Fails with [`ErrorKind::WouldBlock`] until the hello is whole. `rustls` takes at most 64 KiB for one.
    pub fn read(&mut self, stream: &mut Stream, has_ended: bool) -> io::Result<Option<ServerConnection>> {
        if self.awaits_header {
            proxy::read(stream, has_ended)?;
            self.awaits_header = false;
        }
        let Some(credentials) = self.credentials else { return Ok(None) };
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
        let config = credentials.server(self.callers, &accepted.client_hello())?;
        accepted.into_connection(config).map(Some).map_err(|fault| refuse(fault, stream))
    }
}

impl std::fmt::Debug for Hello {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.callers.fmt(formatter)
    }
}

fn refuse((error, mut alert): (rustls::Error, AcceptedAlert), stream: &mut Stream) -> io::Error {
    let error = io::Error::new(ErrorKind::InvalidData, error);
    logins::fail_handshake(stream.caller(), &error);
    // The alert tells the peer why, if it gets through.
    alert.write_all(stream).ok();
    error
}
