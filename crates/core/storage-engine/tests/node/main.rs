//! The whole node, on a disk in memory that crashes, rots and fills.

mod crashes;
mod damage;
mod disk;
mod frames;
mod full;
mod gathers;
mod kept_segments;
mod known_failures;
mod maintenance;
mod other_builds;
mod own_files;
mod requests;
mod rewriting;
mod rig;
mod scans;
mod space;
mod watermarks;
