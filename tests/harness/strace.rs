//! Running a node under `strace`, and reading what it did.
//!
//! `strace` stops a thread at the start and at the end of each call until it has written its line. So if one
//! call began because another had ended, even on another thread, the trace has them in that order.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use super::toolchain::STRACE;

/// The calls that change files, sync them, or send something. A `?` marks one that not every processor has.
const CALLS: &str = "openat,?mkdir,mkdirat,?rename,?renameat,renameat2,?unlink,unlinkat,ftruncate,pwrite64,\
                     pwritev,pwritev2,fsync,fdatasync,write,writev,sendto,sendmsg";

/// The calls that read files, or drop their pages from the cache.
const READS: &str = "read,pread64,preadv,preadv2,?fadvise64,?fadvise64_64";

/// One system call.
#[derive(Debug)]
pub struct Call {
    pub name: String,
    /// As `strace` prints them. Every string in them is in hexadecimal.
    pub arguments: Vec<String>,
    /// What follows the equals sign. Empty if the call never returned.
    pub result: String,
    /// The trace's lines on which it began and ended.
    pub began: usize,
    pub ended: usize,
}

/// What to put before a command so that it is traced into `file`. `tampering` is the value of strace's
/// `--inject`, which can fail or delay calls.
pub fn prefix(file: &Path, tampering: &str) -> Vec<String> {
    let mut command = STRACE.clone();
    command.extend("-f -qq -y -xx -s 16777216 -e signal=none".split(' ').map(String::from));
    command.push(format!("--trace={CALLS}"));
    command.push(format!("--inject={tampering}"));
    command.push(format!("--output={}", file.display()));
    command
}

/// What to put before a command so that its reads and syncs are traced into `file`, without the bytes read.
pub fn prefix_for_reads(file: &Path) -> Vec<String> {
    let mut command = STRACE.clone();
    command.extend("-f -qq -y -xx -s 0 -e signal=none".split(' ').map(String::from));
    command.push(format!("--trace={READS},fsync,fdatasync"));
    command.push(format!("--output={}", file.display()));
    command
}

/// What to put before a command so that the calls on one `file` alone are tampered with. No trace is kept.
pub fn prefix_for_file(file: &Path, tampering: &str) -> Vec<String> {
    let mut command = STRACE.clone();
    command.extend("-f -qq --output=/dev/null".split(' ').map(String::from));
    command.push(format!("--trace-path={}", file.display()));
    command.push(format!("--inject={tampering}"));
    command
}

/// The calls in a trace, in the order in which they ended.
pub fn read(file: &Path) -> Vec<Call> {
    let trace = fs::read_to_string(file).unwrap();
    let mut calls = Vec::new();
    let mut unfinished = HashMap::new();
    // If strace was killed, its last line may be cut short.
    let lines: Vec<_> = trace.split_inclusive('\n').filter(|line| line.ends_with('\n')).collect();
    for (number, line) in lines.iter().enumerate() {
        let (thread, text) = line.split_once(' ').unwrap();
        let text = text.trim();
        if let Some(start) = text.strip_suffix("<unfinished ...>") {
            unfinished.insert(thread, (number, start));
        } else if let Some((_, end)) = text.split_once(" resumed>") {
            let (began, start) = unfinished.remove(&thread).expect("a call begins before it ends");
            calls.extend(Call::parse(&format!("{start}{end}"), began, number));
        } else {
            calls.extend(Call::parse(text, number, number));
        }
    }
    for (began, start) in unfinished.into_values() {
        calls.extend(Call::parse(&format!("{start}) = "), began, lines.len()));
    }
    calls
}

impl Call {
    fn parse(text: &str, began: usize, ended: usize) -> Option<Self> {
        let (call, result) = text.rsplit_once(" = ")?;
        let (name, arguments) = call.trim_end().strip_suffix(')')?.split_once('(')?;
        let mut depth = 0;
        let ends_argument = |character| {
            match character {
                '[' | '{' => depth += 1,
                ']' | '}' => depth -= 1,
                _ => {}
            }
            character == ',' && depth == 0
        };
        let arguments = arguments.split(ends_argument).map(|argument| argument.trim().to_owned()).collect();
        Some(Self { name: name.into(), arguments, result: result.into(), began, ended })
    }

    /// The count or the descriptor that it returned, unless it failed.
    pub fn returned(&self) -> Option<usize> {
        leading_number(&self.result)
    }

    /// Whether strace made it fail.
    pub fn was_made_to_fail(&self) -> bool {
        self.result.contains("(INJECTED)")
    }

    /// An argument that is a number or a descriptor.
    pub fn number(&self, argument: usize) -> usize {
        leading_number(&self.arguments[argument]).unwrap_or_else(|| panic!("no number in {self:?}"))
    }

    /// An argument that is a buffer, or a list of buffers.
    pub fn bytes(&self, argument: usize) -> Vec<u8> {
        unescape(&self.arguments[argument])
    }

    /// An argument that is a path, or the path of one that is a descriptor.
    pub fn path(&self, argument: usize) -> PathBuf {
        OsString::from_vec(self.bytes(argument)).into()
    }

    /// What it sent, if it wrote to a socket.
    pub fn sent(&self) -> Option<Vec<u8>> {
        let is_write = ["write", "writev", "sendto", "sendmsg"].contains(&self.name.as_str());
        (is_write && self.bytes(0).starts_with(b"socket:")).then(|| self.bytes(1))
    }
}

fn leading_number(text: &str) -> Option<usize> {
    text.split(|character: char| !character.is_ascii_digit()).next()?.parse().ok()
}

fn unescape(text: &str) -> Vec<u8> {
    text.split("\\x").skip(1).map(|digits| u8::from_str_radix(&digits[..2], 16).unwrap()).collect()
}
