//! Planted bugs and coverage marks, which compile to nothing in a release build.
