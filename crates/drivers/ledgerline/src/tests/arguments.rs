//! What the command line takes, held against what the documents say of it.

use std::fs;
use std::path::{Path, PathBuf};

use clap::{CommandFactory, Parser};

use crate::Line;

/// The Markdown files in this folder and below it.
fn pages_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let pages = paths.flat_map(|path| if path.is_dir() { pages_in(&path) } else { vec![path] });
    pages.filter(|path| path.extension() == Some("md".as_ref())).collect()
}

/// A shell's words, up to a comment, a redirection or the end of the command. Quotes do not nest.
fn words_of(line: &str) -> Vec<&str> {
    let pieces = line.split(['"', '\'']).enumerate();
    let words = pieces.flat_map(|(index, piece)| match index % 2 {
        0 => piece.split_whitespace().collect(),
        _ => vec![piece],
    });
    words.take_while(|word| !["#", ">", "&", "|"].contains(word)).collect()
}

/// The case `manual/commands-run` runs most of these. This test also covers those that need other machines.
#[test]
fn every_command_in_the_manual_is_one_that_the_program_takes() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let mut count = 0;
    for page in pages_in(&root.join("docs")).into_iter().chain([root.join("README.md")]) {
        let text = fs::read_to_string(&page).unwrap();
        let lines = text.split("```").skip(1).step_by(2).flat_map(str::lines).map(str::trim_start);
        for line in lines.filter(|line| line.starts_with("ledgerline ")) {
            count += 1;
            if let Err(refusal) = Line::try_parse_from(words_of(line)) {
                panic!("{} says `{line}`: {refusal}", page.display());
            }
        }
    }
    assert!(count > 30, "only {count} commands were found");
}

/// Any user of a machine can read a process's arguments.
#[test]
fn no_command_takes_a_secret_as_an_argument() {
    let mut commands = vec![Line::command()];
    while let Some(command) = commands.pop() {
        for name in command.get_arguments().map(|argument| argument.get_id().as_str()) {
            let is_secret = ["token", "secret", "password", "private"].iter().any(|word| name.contains(word));
            assert!(!is_secret, "`{}` takes {name}", command.get_name());
        }
        commands.extend(command.get_subcommands().cloned());
    }
}
