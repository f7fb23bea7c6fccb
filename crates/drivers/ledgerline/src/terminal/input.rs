//! The messages that `produce` is given. What only belongs to a file's form is no part of them.

use std::io::{self, BufRead};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use anyhow::{Context, Result, ensure};
use pulsar_wire::DEFAULT_MAX_MESSAGE_SIZE;

const BYTE_ORDER_MARK: char = '\u{feff}';
const NO_TEXT: &str =
    "it is not UTF-8 text; convert a file that is UTF-16 or Latin-1, or pass --raw for bytes";

/// Reads on its own thread, so that the broker's pings are answered while a person types. Without `messages`, they are
/// the lines of standard input. At most `ahead` wait to be taken.
pub fn read(messages: Vec<String>, is_raw: bool, ahead: usize) -> Receiver<Result<Vec<u8>>> {
    let (sender, receiver) = mpsc::sync_channel(ahead);
    thread::spawn(move || {
        let (source, send) = (io::stdin().lock(), |message: Result<_>| sender.send(message.and_then(sized)));
        match (messages.is_empty(), is_raw) {
            (false, _) => messages.into_iter().map(|message| Ok(message.into_bytes())).try_for_each(send),
            (true, false) => source.lines().map(text).try_for_each(send),
            (true, true) => source.split(b'\n').map(|line| Ok(line?)).try_for_each(send),
        }
    });
    receiver
}

fn text(line: io::Result<String>) -> Result<Vec<u8>> {
    ensure!(!line.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData), NO_TEXT);
    let line = line.context("cannot read standard input")?;
    // UTF-16 without its mark can pass for UTF-8, with a zero beside each letter.
    ensure!(!line.contains('\0'), NO_TEXT);
    ensure!(
        !line.contains('\r'),
        "a carriage return in it may be a line's end; convert the line ends, or pass --raw to keep it"
    );
    Ok(line.trim_start_matches(BYTE_ORDER_MARK).into())
}

fn sized(message: Vec<u8>) -> Result<Vec<u8>> {
    ensure!(message.len() <= DEFAULT_MAX_MESSAGE_SIZE, "it is over 5 MiB; split it");
    Ok(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn messages(file: &[u8]) -> Result<Vec<Vec<u8>>, String> {
        file.lines().map(text).collect::<Result<_>>().map_err(|error| error.to_string())
    }

    #[test]
    fn a_file_as_windows_saves_it_gives_its_lines_or_names_the_cause() {
        for file in ["Köln\nBern\n", "Köln\r\nBern", "\u{feff}Köln\r\nBern\r\n"] {
            assert_eq!(messages(file.as_bytes()), Ok(vec!["Köln".into(), "Bern".into()]));
        }
        for text in ["\u{feff}Bern\r\n", "Bern\r\n"] {
            let wide = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
            assert_eq!(messages(&wide), Err(NO_TEXT.into()));
        }
        assert!(messages(b"Wien\rBern\r").unwrap_err().contains("carriage return"));
    }
}
