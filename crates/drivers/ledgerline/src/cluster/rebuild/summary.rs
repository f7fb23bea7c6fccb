//! What the operator is told before a rebuild changes anything.

use ledger::racks::Racks;
use metadata::rebuild::Plan;

const EXAMPLES_MAX: usize = 10;

pub fn print(plan: &Plan) {
    let [namespaces, topics, schemas] = plan.counts();
    let closed: usize = plan.shards.values().map(|shard| shard.closed.len()).sum();
    println!(
        "The storage nodes have the metadata of cluster {}: {} shards with {closed} closed generations, {namespaces} \
         namespaces, {topics} topics and {schemas} schemas.",
        plan.settings.id,
        plan.shards.len(),
    );
    for name in &plan.attendance.gone {
        println!("The rebuild does without {name}, whose disk is lost, empty or damaged, or an old copy.");
    }
    let (racks, replication) = (Racks::of(plan.attendance.nodes.values()), plan.settings.replication);
    if let Some(shortfall) = racks.limit(replication).and(racks.shortfall(replication)) {
        println!("{shortfall}.");
    }
    for name in &plan.strayed {
        println!(
            "{name} has joined a blank cluster, and holds no message. Afterwards, start it on an empty directory."
        );
    }
    let left_aside: Vec<_> = plan.shards.values().flat_map(|shard| &shard.left_aside).collect();
    if let Some(example) = left_aside.first() {
        println!(
            "{} generations, such as {example}, are not part of that history. Their files stay.",
            left_aside.len()
        );
    }
    let skips_left = plan.roll_call.first_free_number.skips_left();
    println!("Message IDs skip ahead, which they can then do {skips_left} more times.");
    if plan.suspends_limits() {
        println!("Limits will drop nothing until they are confirmed; see `ledgerline retention confirm`.");
    }
    for doubt in plan.doubts().take(EXAMPLES_MAX) {
        println!("CANNOT DECIDE: {doubt}.");
    }
    if let more @ 1.. = plan.doubts().count().saturating_sub(EXAMPLES_MAX) {
        println!("There are {more} more such cases.");
    }
}
