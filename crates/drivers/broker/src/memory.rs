//! How a lane's part of `memory_bytes` is divided.
//!
//! Each crate states its sizes for a lane of the default size, and all of them grow and shrink in proportion,
//! except that what a lane leaves unconfirmed stops growing.
//! They add up to less than the whole, because what is owed may overdraw a budget, and because the allocator,
//! connections and snapshots need memory too.

use lane::Tuning;
use lane::traffic::Limits;
use ledger::owner::ArchiveTuning;

use crate::Error;

pub const LANE_BYTES_DEFAULT: usize = 2 << 30;
/// With less, a message of the largest size would not fit in the buffers of a lane's connections.
const LANE_BYTES_MIN: usize = LANE_BYTES_DEFAULT / 8;
const UNCONFIRMED_BYTES_MAX: usize = 64 << 20;

pub fn check(lane_bytes: usize) -> Result<(), Error> {
    if lane_bytes < LANE_BYTES_MIN {
        return Err(Error::TooLittleMemory { lane_bytes, lane_bytes_min: LANE_BYTES_MIN });
    }
    Ok(())
}

pub fn divide(lane_bytes: usize) -> (Tuning, Limits) {
    let (mut tuning, mut limits) = (Tuning::default(), Limits::default());
    for size in [
        &mut limits.input_bytes,
        &mut limits.output_bytes,
        &mut limits.link_queue_bytes,
        &mut tuning.unconfirmed_bytes,
        &mut tuning.inquiry_bytes,
        &mut tuning.topics.state_window_bytes,
        &mut tuning.topics.tail_cache_bytes,
        &mut tuning.topics.read_budget_bytes,
        &mut tuning.topics.delayed_entries_max,
        &mut tuning.topics.budgets.fixed_bytes,
        &mut tuning.topics.budgets.elastic_bytes,
    ] {
        *size = (*size as u128 * lane_bytes as u128 / LANE_BYTES_DEFAULT as u128) as usize;
    }
    // A successor must recover all that is unconfirmed, and a turn may fill the window of the state ledgers.
    tuning.unconfirmed_bytes = tuning.unconfirmed_bytes.min(UNCONFIRMED_BYTES_MAX);
    tuning.topics.state_window_bytes =
        tuning.topics.state_window_bytes.min(Tuning::default().topics.state_window_bytes);
    (tuning, limits)
}

/// A lane's uploads hold up to eight packs.
pub fn pack_bytes(lane_bytes: usize) -> u64 {
    ArchiveTuning::default().pack_bytes * lane_bytes.min(LANE_BYTES_DEFAULT) as u64
        / LANE_BYTES_DEFAULT as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_leave_a_quarter_of_any_lane_for_what_is_not_counted() {
        for lane_bytes in [LANE_BYTES_MIN, LANE_BYTES_DEFAULT, 1 << 40] {
            let (Tuning { unconfirmed_bytes, inquiry_bytes, topics, .. }, limits) = divide(lane_bytes);
            // The bytes that clients can make a lane hold, all at the same time.
            let total = limits.input_bytes
                + limits.output_bytes
                + unconfirmed_bytes
                + inquiry_bytes
                + topics.tail_cache_bytes
                + topics.read_budget_bytes
                + topics.budgets.fixed_bytes
                + topics.budgets.elastic_bytes;
            assert!((lane_bytes / 2..=lane_bytes / 4 * 3).contains(&total), "{total} of {lane_bytes}");
        }
    }

    #[test]
    fn what_a_lane_leaves_unconfirmed_fits_in_its_links_and_does_not_grow_without_end() {
        for lane_bytes in [LANE_BYTES_MIN, LANE_BYTES_DEFAULT, 1 << 40] {
            let (tuning, limits) = divide(lane_bytes);
            let unconfirmed =
                tuning.unconfirmed_bytes + tuning.message_bytes_max + tuning.topics.state_window_bytes;
            assert!(unconfirmed <= limits.link_queue_bytes.min(80 << 20), "{unconfirmed} of {lane_bytes}");
        }
    }

    #[test]
    fn the_smallest_lane_has_room_for_the_largest_message() {
        let (tuning, limits) = divide(LANE_BYTES_MIN);
        let least = limits.input_bytes.min(limits.output_bytes).min(limits.link_queue_bytes / 2);
        assert!(least / 4 * 3 > tuning.message_bytes_max);
        assert!(check(LANE_BYTES_MIN).is_ok() && check(LANE_BYTES_MIN - 1).is_err());
    }
}
