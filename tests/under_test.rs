//! The same program as `ledgerline`, built afresh whenever the tests are.

fn main() -> std::process::ExitCode {
    ledgerline::main()
}
