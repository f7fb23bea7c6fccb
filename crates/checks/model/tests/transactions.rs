//! A transaction takes effect whole or not at all, and each short cut is caught. `--nocapture` shows the traces.

use model::transactions::{Flaw, check};

#[test]
fn no_entry_is_shown_uncommitted_and_no_commit_is_torn() {
    println!("it holds in {} states", check(None).unwrap());
}

#[test]
fn each_short_cut_is_caught() {
    for flaw in Flaw::ALL {
        let Err(trace) = check(Some(flaw)) else { panic!("{flaw:?} was not caught") };
        println!("{flaw:?}: {}", trace.join("; "));
    }
}
