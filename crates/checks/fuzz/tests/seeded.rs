//! A fixed set of seeds for each target. `make fuzz` runs fresh ones.

use fuzz::Target;

fn survives(target: Target, runs: u64) {
    for seed in 0..runs {
        assert!(target.survives(seed), "repeat it with: cargo run -p fuzz -- {target} --seed {seed}");
    }
}

#[test]
fn mangled_client_frames_do_no_harm() {
    survives(Target::ClientFrames, 5000);
}

#[test]
fn hostile_client_commands_harm_no_bystander() {
    survives(Target::ClientCommands, 1000);
}

#[test]
fn a_namespace_at_its_limits_harms_no_bystander() {
    survives(Target::ClientLimits, 500);
}

#[test]
fn kafkas_requests_and_batches_do_no_harm() {
    survives(Target::KafkaRequests, 100);
    survives(Target::KafkaBatch, 5000);
}

#[test]
fn no_long_string_or_list_in_kafkas_requests_costs_much() {
    survives(Target::KafkaStretched, 300);
}

#[test]
fn no_long_string_or_list_in_a_command_costs_much() {
    survives(Target::ClientStretched, 100);
}

#[test]
fn mangled_storage_frames_do_no_harm() {
    survives(Target::StorageFrames, 5000);
}

#[test]
fn hostile_storage_requests_harm_no_other_shard() {
    survives(Target::StorageRequests, 2000);
}

#[test]
fn a_node_starts_on_any_disk_and_returns_only_what_was_written() {
    survives(Target::Disk, 1000);
}

#[test]
fn a_forged_state_ledger_closes_its_shard_or_is_served() {
    survives(Target::StateLedger, 1000);
}
