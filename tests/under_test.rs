//! The same program as `ledgerline`, built afresh whenever the tests are.
//!
//! It differs in two ways. `LEDGERLINE_STILL_MARK` stops its disk's mark.
//! And it runs with the planted bug that `LEDGERLINE_PLANT` names, so that a test can
//! show that it would notice. `ledgerline` itself never reads that variable. With a bug it is another
//! build, and says so to its peers.

fn main() -> std::process::ExitCode {
    if std::env::var_os("LEDGERLINE_STILL_MARK").is_some() {
        probe::keep_mark_still();
    }
    if let Ok(name) = std::env::var("LEDGERLINE_PLANT") {
        probe::plant_in_process(name.parse().expect("LEDGERLINE_PLANT names a planted bug"));
        transport::build::install(&name);
    }
    ledgerline::main()
}
