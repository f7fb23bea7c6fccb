//! The simulator's watch finds any variant or field that the first level lacks, however deep it lies.

use formats::watch::{self, Vocabulary};
use formats::{Format, METADATA};
use golden::Frozen;
use serde::Serialize;

struct FirstLevel(Frozen);

impl Vocabulary for FirstLevel {
    fn has_variant(&self, _: Format, name: &str, variant: &str) -> bool {
        self.0.has_variant(name, variant)
    }

    fn lacks_field(&self, _: Format, name: &str, field: &str) -> bool {
        self.0.lacks_field(name, field)
    }

    fn on_too_new(&self, _: Format, part: &str) {
        panic!("{part}");
    }
}

#[derive(Serialize)]
struct StorageRecord {
    state: StorageState,
    novel: Option<u32>,
}

#[derive(Serialize)]
enum StorageState {
    Active,
    Novel,
}

#[test]
fn a_new_variant_is_found_and_so_is_a_new_field_unless_it_is_zero() {
    watch::allow_only(Some(Box::leak(Box::new(FirstLevel(Frozen::of_format(METADATA))))));
    let complaint = |state, novel| {
        let written =
            std::panic::catch_unwind(|| METADATA.note_written(&[Some(StorageRecord { state, novel })]));
        written.err().map(|panic| *panic.downcast::<String>().unwrap())
    };
    assert_eq!(complaint(StorageState::Active, None), None);
    assert_eq!(complaint(StorageState::Novel, None).as_deref(), Some("StorageState::Novel"));
    assert_eq!(complaint(StorageState::Active, Some(0)).as_deref(), Some("StorageRecord.novel"));
}
