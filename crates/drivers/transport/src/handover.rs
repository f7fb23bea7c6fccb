//! Moving a caller's socket to another thread, which meets it as if it had called that thread's own port.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};

use mio::Waker;
use security::Examined;

use crate::{ConnectionId, Descriptors, Event, Network, Socket, credentials};

/// More sockets than this wait for the next turn, so that a crowd of them holds up nobody's messages.
const ADOPTIONS_PER_TURN: usize = 48;
const QUEUE_MAX: usize = 16_384;

/// The way into one thread's [`Network`].
#[derive(Clone)]
pub struct Handover {
    sockets: SyncSender<Socket>,
    waker: Arc<Waker>,
}

impl<T> Network<T> {
    /// Lets another thread cause [`Event::Incoming`](crate::Event::Incoming) here, in place of any earlier one.
    pub fn handover(&mut self) -> Handover {
        let (sockets, handed_over) =
            mpsc::sync_channel(Descriptors::of_process().waiting_callers.min(QUEUE_MAX));
        self.handed_over = Some(handed_over);
        Handover { sockets, waker: self.waker() }
    }

    /// Moves a connection that has nothing queued. Its new reader is offered `unread` first. If too many wait for
    /// that thread, the connection is closed.
    ///
    /// A stranger stays one, with the same place and deadline, unless it has shown a good token or a node's certificate.
    pub fn hand_over(&mut self, id: ConnectionId, unread: Vec<u8>, token: Option<Examined>, to: &Handover) {
        let is_known = credentials::installed().is_none()
            || self.peer_is_node(id)
            || token.as_ref().is_some_and(|token| token.subject().is_ok());
        let place = self.take_place(id).filter(|_| !is_known);
        let Some(mut socket) = self.release(id) else { return };
        socket.place = place;
        socket.unread = unread;
        socket.examined = token.map(Box::new);
        if to.sockets.try_send(socket).is_ok() {
            to.waker.wake().expect("a waker stays usable");
        }
    }

    /// Offers the kernel what is queued for a connection, and returns whether it can be [uprooted](Self::uproot) now.
    pub fn can_uproot(&mut self, id: ConnectionId) -> bool {
        self.flush_one(id);
        self.connections.get(id).is_some_and(|connection| {
            connection.output.queued() == 0 && connection.socket.as_ref().is_some_and(|own| !own.has_unsent())
        })
    }

    /// Gives up a connection that is in use, for another thread to adopt with what its reader has left.
    pub fn uproot(&mut self, id: ConnectionId) -> Socket {
        let connection = self.remove(id).expect("it can be uprooted");
        let mut socket = connection.socket.expect("it can be uprooted");
        // At worst this thread hears of a connection that it no longer has.
        socket.deregister(self.poll.registry()).ok();
        socket.unread = connection.unread;
        socket.is_uprooted = true;
        socket
    }

    pub(crate) fn take_handed_over(&mut self) {
        let (sockets, before) =
            (self.handed_over.iter().flat_map(mpsc::Receiver::try_iter), self.events.len());
        self.events.extend(sockets.take(ADOPTIONS_PER_TURN).map(Event::Incoming));
        if self.events.len() - before == ADOPTIONS_PER_TURN {
            self.waker().wake().expect("a waker stays usable");
        }
    }
}
