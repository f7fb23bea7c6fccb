//! TLS over a non-blocking stream, which behaves as a plain socket does: a short read means that the kernel
//! has no more, and a short write that it has no room. The loop relies on both to save system calls. The one
//! exception is a read that [was cut short](Tls::was_cut_short).

use std::io::{self, ErrorKind, Read, Write};
use std::mem;

use rustls::{ClientConnection, Connection};

use crate::read_ahead::ReadAhead;
use crate::stream::Stream;
use crate::{credentials, logins};

/// What a connection may take from its socket at one go, without yielding any data. Records need not carry data, so
/// without a bound a peer could keep a thread to itself for as long as it liked. It is more than the largest record.
pub(crate) const OVERHEAD_BYTES_MAX: usize = 20 << 10;

#[derive(Debug)]
pub(crate) struct Tls {
    connection: Connection,
    was_cut_short: bool,
    /// What the last read took from the socket and did not get to.
    undecrypted: Vec<u8>,
    /// The [`credentials::revocation_count`] at which the peer was last found good.
    judged_at: u64,
    /// Why nothing more can be received. All that was decrypted before is read first.
    failure: Option<io::Error>,
}

impl Tls {
    pub fn new(connection: impl Into<Connection>) -> Box<Self> {
        Box::new(Self {
            connection: connection.into(),
            was_cut_short: false,
            undecrypted: Vec::new(),
            judged_at: 0,
            failure: None,
        })
    }

    /// `None` in a process without credentials.
    pub fn call(address: &str, speaker: credentials::Speaker) -> io::Result<Option<Box<Self>>> {
        let Some(credentials) = credentials::installed() else { return Ok(None) };
        let (config, name) = credentials.client(address, speaker)?;
        let connection = ClientConnection::new(config, name).map_err(io::Error::other)?;
        Ok(Some(Self::new(connection)))
    }

    /// Whether the peer has proved that it holds a certificate of the cluster.
    pub fn peer_is_node(&self) -> bool {
        !self.connection.is_handshaking() && self.connection.peer_certificates().is_some()
    }

    /// Whether the last read has stopped at [`OVERHEAD_BYTES_MAX`], so that the kernel may have more.
    pub fn was_cut_short(&self) -> bool {
        self.was_cut_short
    }

    pub fn has_unsent(&self) -> bool {
        self.connection.wants_write()
    }

    /// As `TcpStream::read`. `has_ended` is set when the end of the stream follows what is returned.
    pub fn read(
        &mut self,
        stream: &mut Stream,
        buffer: &mut [u8],
        has_ended: &mut bool,
    ) -> io::Result<usize> {
        let mut input = ReadAhead::new(stream, mem::take(&mut self.undecrypted), *has_ended);
        let outcome = self.decrypt(&mut input, buffer, has_ended);
        self.undecrypted = input.into_rest();
        self.judge_peer().and(outcome)
    }

    /// Fails once the peer's certificate has been revoked.
    fn judge_peer(&mut self) -> io::Result<()> {
        let count = credentials::revocation_count();
        if count != self.judged_at && !self.connection.is_handshaking() {
            if let Some((credentials, chain)) =
                credentials::installed().zip(self.connection.peer_certificates())
            {
                credentials.check_unrevoked(chain)?;
            }
            self.judged_at = count;
        }
        Ok(())
    }

    fn decrypt(
        &mut self,
        input: &mut ReadAhead,
        buffer: &mut [u8],
        has_ended: &mut bool,
    ) -> io::Result<usize> {
        let (mut count, mut received) = (0, 0);
        self.was_cut_short = false;
        while count < buffer.len() {
            match self.connection.reader().read(&mut buffer[count..]) {
                Ok(0) => {
                    *has_ended = true;
                    return Ok(count);
                }
                Ok(more) => count += more,
                Err(error) if error.kind() == ErrorKind::WouldBlock && self.failure.is_none() => {
                    self.was_cut_short = received > count + OVERHEAD_BYTES_MAX;
                    input.wanted = if self.connection.is_handshaking() { 0 } else { buffer.len() - count };
                    if self.was_cut_short {
                        break;
                    }
                    match self.receive(input, &mut received) {
                        Ok(true) => {}
                        Ok(false) => break,
                        Err(error) => self.failure = Some(error),
                    }
                }
                Err(_) if count > 0 => {
                    *has_ended = true;
                    break;
                }
                Err(error) => {
                    let failure = self.failure.as_mut().map(|own| mem::replace(own, own.kind().into()));
                    return Err(failure.unwrap_or(error));
                }
            }
        }
        // What has arrived counts even if nothing can be sent any more.
        self.send(input.stream).or_else(|error| if count == 0 { Err(error) } else { Ok(false) })?;
        if count == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(count) }
    }

    /// Returns how much of `bytes` was taken. Some of that may still be [unsent](Self::has_unsent).
    pub fn write(&mut self, stream: &mut Stream, bytes: &[u8]) -> io::Result<usize> {
        self.judge_peer()?;
        let mut count = 0;
        while self.send(stream)? && count < bytes.len() {
            match self.connection.writer().write(&bytes[count..])? {
                0 => break,
                more => count += more,
            }
        }
        Ok(count)
    }

    /// Tells the peer that nothing was cut off, if the kernel has room for that.
    pub fn close(&mut self, stream: &mut Stream) {
        self.connection.send_close_notify();
        self.send(stream).ok();
    }

    /// Returns whether anything came, and adds its bytes to `received`.
    fn receive(&mut self, input: &mut ReadAhead, received: &mut usize) -> io::Result<bool> {
        *received += match self.connection.read_tls(input) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            outcome => outcome?,
        };
        let is_login = self.connection.is_handshaking() && matches!(self.connection, Connection::Server(_));
        if let Err(error) = self.connection.process_new_packets() {
            let (error, peer) =
                (io::Error::new(ErrorKind::InvalidData, error), input.stream.peer_addr().ok());
            if is_login {
                logins::fail_handshake(peer, &error);
            }
            // The alert tells the peer why, if it gets through.
            self.send(input.stream).ok();
            return Err(error);
        }
        Ok(true)
    }

    /// Returns whether all is sent.
    fn send(&mut self, stream: &mut Stream) -> io::Result<bool> {
        while self.connection.wants_write() {
            match self.connection.write_tls(stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                outcome => outcome?,
            };
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::Arc;

    use ledger::WallTime;
    use rustix::event::{PollFd, PollFlags, poll};
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, PrivateKeyDer};
    use rustls::{ClientConfig, RootCertStore, ServerConfig, ServerConnection};
    use security::{Authority, Validity};

    use super::*;

    /// A client and a server that have finished their handshake.
    fn pair() -> [(Box<Tls>, Stream); 2] {
        let always = Validity { from: WallTime(0), until: WallTime(1 << 45) };
        let authority = Authority::create(always).unwrap();
        let node = Authority::from_private_key(&authority.private)
            .unwrap()
            .certify("localhost", &[], always, None)
            .unwrap();
        let certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certificate(&authority.public)).unwrap();
        #[allow(deprecated, reason = "it is the provider that the credentials use")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let key = PrivateKeyDer::from_pem_slice(node.private.as_bytes()).unwrap();
        let server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certificate(&node.public)], key);
        let client =
            Tls::new(ClientConnection::new(Arc::new(client), "localhost".try_into().unwrap()).unwrap());
        let server = Tls::new(ServerConnection::new(Arc::new(server.unwrap())).unwrap());

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let calling = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut ends = [(client, calling), (server, listener.accept().unwrap().0)].map(|(tls, stream)| {
            stream.set_nonblocking(true).unwrap();
            (tls, Stream::new(mio::net::TcpStream::from_std(stream)))
        });
        while ends.iter().any(|(tls, _)| tls.connection.is_handshaking()) {
            for (tls, stream) in &mut ends {
                tls.read(stream, &mut [0], &mut false).unwrap_err();
            }
        }
        ends
    }

    #[test]
    fn a_read_ends_however_little_data_the_records_carry_and_the_next_goes_on() {
        const RECORDS: usize = 1400;
        let [(mut client, mut calling), (mut server, mut called)] = pair();
        let mut records = Vec::new();
        for _ in 0..RECORDS {
            client.connection.writer().write_all(b"x").unwrap();
            client.connection.write_tls(&mut records).unwrap();
        }
        calling.write_all(&records).unwrap();
        let mut buffer = vec![0; 1 << 16];
        while !called.peek(&mut buffer).is_ok_and(|arrived| arrived == records.len()) {}

        let first = server.read(&mut called, &mut buffer, &mut false).unwrap();
        assert!(first < RECORDS && server.was_cut_short());
        assert_eq!(first + server.read(&mut called, &mut buffer, &mut false).unwrap(), RECORDS);
        assert!(!server.was_cut_short());
    }

    #[test]
    fn the_last_bytes_are_read_before_a_reset_or_a_bad_record_that_follows_them() {
        for is_reset in [true, false] {
            let [(mut client, mut calling), (mut server, mut called)] = pair();
            let mut records = Vec::new();
            client.connection.writer().write_all(b"goodbye").unwrap();
            client.connection.write_tls(&mut records).unwrap();
            records.extend(if is_reset { &[][..] } else { &[0; 8] });
            calling.write_all(&records).unwrap();
            let mut buffer = vec![0; 1 << 16];
            while !called.peek(&mut buffer).is_ok_and(|arrived| arrived == records.len()) {}
            if is_reset {
                rustix::net::sockopt::set_socket_linger(&*calling, Some(std::time::Duration::ZERO)).unwrap();
                drop(calling);
                poll(&mut [PollFd::new(&*called, PollFlags::RDHUP)], None).unwrap();
            }
            let mut has_ended = is_reset;
            let count = server.read(&mut called, &mut buffer, &mut has_ended).unwrap();
            assert!(&buffer[..count] == b"goodbye" && has_ended);
            let end = server.read(&mut called, &mut buffer, &mut has_ended).unwrap_err();
            assert_eq!(
                end.kind(),
                if is_reset { ErrorKind::ConnectionReset } else { ErrorKind::InvalidData }
            );
        }
    }

    #[test]
    fn reads_of_any_size_lose_nothing_and_an_end_behind_half_a_record_is_seen() {
        let sent: Vec<u8> = (0..40_000_u32).map(|index| (index % 251) as u8).collect();
        for size in [1, 4095, 16_384, 20_000, 1 << 16] {
            let [(mut client, mut calling), (mut server, mut called)] = pair();
            let mut records = Vec::new();
            for piece in [&sent[..100], &sent[100..], b"cut off"] {
                client.connection.writer().write_all(piece).unwrap();
                client.connection.write_tls(&mut records).unwrap();
            }
            let (whole, half) = records.split_at(records.len() - 20);
            let mut buffer = vec![0; 1 << 16];
            calling.write_all(whole).unwrap();
            while !called.peek(&mut buffer).is_ok_and(|arrived| arrived == whole.len()) {}

            let mut read = Vec::new();
            while let Ok(count) = server.read(&mut called, &mut buffer[..size], &mut false) {
                read.extend_from_slice(&buffer[..count]);
                assert!(count == size || read.len() == sent.len(), "a short read has taken all");
            }
            assert!(read == sent);

            calling.write_all(&half[..5]).unwrap();
            calling.shutdown(std::net::Shutdown::Write).unwrap();
            poll(&mut [PollFd::new(&*called, PollFlags::RDHUP)], None).unwrap();
            let end = server.read(&mut called, &mut buffer[..size], &mut true).unwrap_err();
            assert_eq!(end.kind(), ErrorKind::UnexpectedEof);
        }
    }
}
