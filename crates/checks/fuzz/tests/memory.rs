//! What a few bytes from a client can make the catalogue hold.

use records::catalogue::Selection;
use records::listing::{Filter, Names, TopicEvent};
use records::pattern::Pattern;
use records::{Schema, versions};

#[test]
fn a_watcher_keeps_nothing_of_its_matching_between_steps() {
    let pattern = Pattern::compile(&format!("a/b/{}.*", "()".repeat(250))).unwrap();
    let selection =
        Selection { namespace: "a/b".into(), persistent: true, non_persistent: false, pattern: None };
    let filter = Filter { selection, pattern: Some(pattern) };
    let held = allocation_counter::measure(|| {
        let event = TopicEvent { path: "a/b/c".into(), partitions: 0, exists: true };
        filter.apply(vec![event], Names::default()).unwrap();
    });
    assert!(held.bytes_current < 1024, "{held:?}");
}

#[test]
fn a_schema_cannot_be_made_of_empty_properties() {
    let schema = |count| Schema {
        kind: 1,
        definition: Default::default(),
        name: String::new(),
        properties: vec![Default::default(); count],
    };
    assert!(versions::check_size("t", &schema(1024)).is_ok());
    assert!(versions::check_size("t", &schema(1025)).is_err());
}
