//! Tests of the command line as a whole.

mod arguments;
mod reference;
