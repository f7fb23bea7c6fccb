//! Reading many pages from a few nodes. Under TLS a new connection costs several times what a small page does.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use hyper::body::Bytes;

use crate::call::{Connection, Error, Request, success, within};

/// Idle connections, by address. It never has more for one than were in use at once.
#[derive(Default)]
pub struct Pool(Mutex<BTreeMap<String, Vec<Connection>>>);

impl Pool {
    /// One without connections.
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    /// The body of a page at `host:port` that answers with success. It may be asked for twice.
    pub async fn get(&self, address: &str, path: &str, patience: Duration) -> Result<Bytes, Error> {
        let ask = async |mut connection: Connection| {
            let answer = connection.send(Request::get(path), String::new(), usize::MAX).await?;
            self.idle(address, |idle| idle.push(connection));
            Ok(answer)
        };
        let exchange = async {
            // The node may have closed an idle connection, so only a new one's failure says anything about it.
            if let Some(connection) = self.idle(address, Vec::pop)
                && let Ok(answer) = ask(connection).await
            {
                return Ok(answer);
            }
            ask(Connection::open(address).await?).await
        };
        success(within(patience, exchange).await?)
    }

    fn idle<T>(&self, address: &str, change: impl FnOnce(&mut Vec<Connection>) -> T) -> T {
        change(self.0.lock().expect("a panic ends the process").entry(address.to_owned()).or_default())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    #[test]
    fn a_connection_is_used_until_the_node_closes_it() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        // Each connection answers two requests with its own number.
        std::thread::spawn(move || {
            for (number, socket) in listener.incoming().map(Result::unwrap).enumerate() {
                for _ in
                    BufReader::new(&socket).lines().map_while(Result::ok).filter(String::is_empty).take(2)
                {
                    write!(&socket, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n{number}").unwrap();
                }
            }
        });
        let pages = crate::call::wait(async {
            let (pool, mut pages) = (Pool::new(), Vec::new());
            for _ in 0..4 {
                pages.push(pool.get(&address, "/", Duration::from_secs(120)).await?);
            }
            Ok(pages)
        });
        assert_eq!(pages.unwrap(), ["0", "0", "1", "1"]);
    }
}
