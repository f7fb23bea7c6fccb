//! Checks the shapes that are too large for `make test`.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use model::{Shape, check, histories, merges, rebuilds};

/// Checks the ledger protocol exhaustively, and prints how many states each shape has.
#[derive(Parser)]
struct Args {
    /// The shapes to check, as named in crates/checks/model/src/shape.rs, histories/mod.rs and rebuilds/mod.rs, or `merges`. By default, all.
    shapes: Vec<String>,
}

fn main() -> ExitCode {
    let Args { mut shapes } = Args::parse();
    if shapes.is_empty() {
        shapes.extend([Shape::SMALL, Shape::LARGE].concat().iter().map(|shape| shape.name.into()));
        shapes.extend(
            [histories::Shape::SMALL, histories::Shape::LARGE].concat().iter().map(|shape| shape.name.into()),
        );
        shapes.extend(
            [rebuilds::Shape::SMALL, rebuilds::Shape::LARGE].concat().iter().map(|shape| shape.name.into()),
        );
        shapes.push("merges".into());
    }
    for name in shapes {
        let started = Instant::now();
        let outcome = match (Shape::named(&name), histories::Shape::named(&name)) {
            (Some(shape), _) => check(shape, None).map_err(|counterexample| counterexample.to_string()),
            (_, Some(shape)) => histories::check(shape, None).map_err(|trace| trace.join("; ")),
            (None, None) => match rebuilds::Shape::named(&name) {
                Some(shape) => rebuilds::check(shape, None).map_err(|trace| trace.join("; ")),
                None if name == "merges" => merges::check(2, None).map_err(|trace| trace.join("; ")),
                None => Err("because there is no such shape".into()),
            },
        };
        match outcome {
            Ok(states) => println!("{name}: holds in {states} states ({:.1?})", started.elapsed()),
            Err(counterexample) => {
                println!("{name}: FAILS {counterexample}");
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}
