//! How `accept-loss` reaches `standalone`, whose metadata only its own process can read.
//!
//! That process carries the command out, and sends back what it would have printed. The two meet at an abstract Unix
//! socket that is named after the metadata file. So no port is opened, and nothing is written to a disk that may be full.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::manifest::Manifest;

/// The name of standalone's metadata file in its directory.
pub const METADATA_FILE: &str = "metadata";

/// A request is one of these bytes.
const LIST: u8 = b'l';
const ACCEPT: u8 = b'a';
/// An answer is the output, this, and the error if there was one.
const END_OF_OUTPUT: char = '\0';
const REQUEST_PATIENCE: Duration = Duration::from_secs(10);

/// Whether the directory is standalone's, and not a cluster's.
pub fn is_in(dir: &Path) -> bool {
    dir.join(METADATA_FILE).is_file() && !Manifest::path(dir).exists()
}

/// The socket's address, and the user who owns the data.
fn locate(dir: &Path) -> Result<(SocketAddr, u32)> {
    let file = std::fs::metadata(dir.join(METADATA_FILE))?;
    Ok((SocketAddr::from_abstract_name(format!("ledgerline-{}-{}", file.dev(), file.ino()))?, file.uid()))
}

/// Has the process that runs on `dir` list the losses, and accept them if `yes`.
pub fn ask(dir: &Path, yes: bool) -> Result<()> {
    let mut socket = UnixStream::connect_addr(&locate(dir)?.0).with_context(|| {
        format!("no standalone answers for {}; start it, and run this in the same container", dir.display())
    })?;
    socket.write_all(&[if yes { ACCEPT } else { LIST }])?;
    let mut answer = String::new();
    socket.read_to_string(&mut answer)?;
    let (output, error) = answer.split_once(END_OF_OUTPUT).context("standalone ended before it answered")?;
    print!("{output}");
    ensure!(error.is_empty(), "{error}");
    Ok(())
}

/// Answers one request at a time, on a thread of its own.
pub fn serve(
    dir: &Path,
    command: impl AsyncFn(bool, &mut Vec<u8>) -> Result<()> + Send + 'static,
) -> Result<()> {
    let (address, owner) = locate(dir)?;
    let listener = UnixListener::bind_addr(&address)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::spawn(move || {
        loop {
            match listener.accept() {
                // A caller that has gone needs no answer.
                Ok((socket, _)) => _ = runtime.block_on(answer(socket, owner, &command)),
                Err(_) => std::thread::sleep(Duration::from_secs(1)),
            }
        }
    });
    Ok(())
}

async fn answer(
    socket: UnixStream,
    owner: u32,
    command: &impl AsyncFn(bool, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    socket.set_nonblocking(true)?;
    let mut socket = tokio::net::UnixStream::from_std(socket)?;
    let request = tokio::time::timeout(REQUEST_PATIENCE, socket.read_u8()).await??;
    let mut output = Vec::new();
    let outcome = async {
        // An abstract socket has no permissions of its own.
        let caller = socket.peer_cred()?.uid();
        ensure!(caller == 0 || caller == owner, "only root, or the owner of standalone's data, may do this");
        match request {
            LIST | ACCEPT => command(request == ACCEPT, &mut output).await,
            _ => bail!("standalone is of another build; run this with its binary"),
        }
    };
    let error = outcome.await.err().map(|error| format!("{error:#}")).unwrap_or_default();
    write!(output, "{END_OF_OUTPUT}{error}")?;
    Ok(tokio::time::timeout(REQUEST_PATIENCE, socket.write_all(&output)).await??)
}
