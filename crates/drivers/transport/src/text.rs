//! The one way to read a text file that a person has saved. Editors on Windows put a byte-order mark before UTF-8, and
//! PowerShell writes UTF-16.

use std::path::Path;
use std::{fs, io};

/// The text of a file, without its byte-order mark.
pub fn read(path: &Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&fs::read(path)?) {
        (text, _, false) if !text.contains('\0') => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text in UTF-8; save it as that")),
    }
}

/// The blocks of a PEM file, as strict parsers want them. Those pass over a block that is indented, or that follows a mark
/// or another block on its line, as after `cat`.
pub fn read_pem(path: &Path) -> io::Result<String> {
    let text = read(path)?.replace('\u{feff}', "").replace("----------", "-----\n-----");
    Ok(text
        .split(['\n', '\r'])
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .flat_map(|line| [line, "\n"])
        .collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_reads_alike_however_it_was_saved() {
        const BLOCK: &str = "-----BEGIN A-----\nZ\u{fc}\n-----END A-----\n";
        let file = tempfile::NamedTempFile::new().unwrap();
        let pem = |bytes: &[u8]| fs::write(&file, bytes).and_then(|()| read_pem(file.path()));
        let marked = format!("\u{feff}{}", BLOCK.replace('\n', " \r\n  "));
        let wide: Vec<_> = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(pem(&wide).unwrap(), BLOCK);
        assert_eq!(pem(marked.trim_end().repeat(2).as_bytes()).unwrap(), BLOCK.repeat(2));
        assert!(pem(b"Z\xfcrich").unwrap_err().to_string().contains("UTF-8"));
    }
}
