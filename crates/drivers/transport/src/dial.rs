//! Connecting to another node, by way of each address that its name has.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::TcpStream;

use crate::connection::{Connection, Dialling};
use crate::credentials::Speaker;
use crate::tls::Tls;
use crate::{ConnectionId, Network, Socket};

impl<T> Network<T> {
    /// Starts connecting to `host:port`. Writes may follow at once, and wait until the connection is up.
    /// Failure comes as [`Event::Closed`](crate::Event::Closed); a timeout is up to the caller.
    pub fn connect(&mut self, address: &str, state: T) -> ConnectionId {
        self.connect_for(Speaker::Own, address, state)
    }

    /// The same, for any `speaker`.
    pub fn connect_for(&mut self, speaker: Speaker, address: &str, state: T) -> ConnectionId {
        let mut connection = Connection::new(state);
        connection.output.blocked = true;
        connection.dialling = Some(Dialling { name: address.to_owned(), speaker, fallbacks: Vec::new() });
        let id = self.connections.insert(connection);
        if let Ok(address) = address.parse() {
            self.dial(id, vec![address], ErrorKind::AddrNotAvailable.into());
        } else if let Some(waiting) = self.resolver.waiting.get_mut(address) {
            waiting.retain(|&id| self.connections.get(id).is_some());
            waiting.push(id);
        } else if let Err(error) = self.resolver.start(address.to_owned(), self.waker()) {
            self.fail(id, error);
        } else {
            self.resolver.waiting.insert(address.to_owned(), vec![id]);
        }
        id
    }

    pub(crate) fn dial_resolved(&mut self) {
        while let Ok((name, addresses)) = self.resolver.results.try_recv() {
            for id in self.resolver.waiting.remove(&name).unwrap_or_default() {
                match &addresses {
                    Ok(addresses) => self.dial(id, addresses.clone(), ErrorKind::AddrNotAvailable.into()),
                    Err(error) => self.fail(id, io::Error::new(error.kind(), format!("{name}: {error}"))),
                }
            }
        }
    }

    /// Calls the first address that can be called. With none left, the connection fails with the last error.
    fn dial(&mut self, id: ConnectionId, mut addresses: Vec<SocketAddr>, mut last_error: io::Error) {
        let Some(Connection { socket: slot, dialling: Some(dialling), .. }) = self.connections.get_mut(id)
        else {
            return;
        };
        while !addresses.is_empty() {
            let stream = TcpStream::connect(addresses.remove(0));
            let socket = stream
                .and_then(|stream| Ok(Socket::new(stream, Tls::call(&dialling.name, dialling.speaker)?)));
            match socket.and_then(|mut socket| socket.register(self.poll.registry(), id).map(|()| socket)) {
                Ok(socket) => {
                    *slot = Some(socket);
                    dialling.fallbacks = addresses;
                    return;
                }
                Err(error) => last_error = error,
            }
        }
        self.fail(id, last_error);
    }

    /// Settles an attempt whose socket has had an event. Returns whether the connection is up.
    pub(crate) fn finish_dial(&mut self, id: ConnectionId) -> bool {
        let Some(connection) = self.connections.get_mut(id) else { return false };
        let Some(socket) = &connection.socket else { return false };
        let Some(dialling) = &mut connection.dialling else { return true };
        if let Some(error) = socket.error() {
            let fallbacks = std::mem::take(&mut dialling.fallbacks);
            self.dial(id, fallbacks, error);
            return false;
        }
        connection.dialling.take_if(|_| socket.peer().is_ok()).is_some()
    }
}
