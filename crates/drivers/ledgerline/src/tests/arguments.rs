//! What the command line takes, held against what the documents say of it.

use std::fs;
use std::path::Path;

use clap::{CommandFactory, Parser};

use crate::Line;

const GUIDES: [&str; 6] = [
    "README.md",
    "docs/start.md",
    "docs/concepts/topics.md",
    "docs/develop/producing.md",
    "docs/operate/install.md",
    "docs/operate/secure.md",
];

/// A shell's words, up to a comment, a redirection or the end of the command. Only double quotes are known.
fn words_of(line: &str) -> Vec<&str> {
    let pieces = line.split('"').enumerate();
    let words = pieces.flat_map(|(index, piece)| match index % 2 {
        0 => piece.split_whitespace().collect(),
        _ => vec![piece],
    });
    words.take_while(|word| !["#", ">", "&", "|"].contains(word)).collect()
}

#[test]
fn every_command_in_the_guides_is_one_that_the_program_takes() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    for guide in GUIDES {
        let text = fs::read_to_string(root.join(guide)).unwrap();
        let blocks = text.split("```").skip(1).step_by(2);
        let commands: Vec<_> =
            blocks.flat_map(str::lines).filter(|line| line.starts_with("ledgerline ")).collect();
        assert!(!commands.is_empty(), "{guide} shows no command");
        for line in commands {
            if let Err(refusal) = Line::try_parse_from(words_of(line)) {
                panic!("{guide} says `{line}`: {refusal}");
            }
        }
    }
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
