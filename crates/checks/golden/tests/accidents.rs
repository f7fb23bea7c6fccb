//! Each way in which a refactoring can change a format by accident changes its description.

use golden::Golden;

/// The description of a record with these variants and a nested enum with those.
macro_rules! described {
    ($outer:tt $inner:tt) => {
        described!("", $outer $inner).additions().to_owned()
    };
    ($frozen:expr, { $($outer:tt)* } { $($inner:tt)* }) => {{
        #[derive(serde::Serialize, serde::Deserialize)]
        enum Record { $($outer)* }
        #[derive(serde::Serialize, serde::Deserialize)]
        enum Kind { $($inner)* }
        let mut golden = Golden::beside($frozen);
        golden.binary::<Record>(
            |record| postcard::to_stdvec(record).unwrap(),
            |bytes| postcard::from_bytes(bytes).unwrap(),
        );
        golden
    }};
}

#[test]
fn every_accident_changes_the_description() {
    let before = described!({ Gone, Vacant, Acked { from: u64, to: u64 }, Held(Option<Vec<Kind>>) } { A, B });
    let same = described!({ Gone, Vacant, Acked { from: u64, to: u64 }, Held(Option<Vec<Kind>>) } { A, B });
    assert_eq!(before, same);

    let swapped =
        described!({ Vacant, Gone, Acked { from: u64, to: u64 }, Held(Option<Vec<Kind>>) } { A, B });
    assert_ne!(before, swapped, "two variants without fields were swapped");
    let reordered =
        described!({ Gone, Vacant, Acked { to: u64, from: u64 }, Held(Option<Vec<Kind>>) } { A, B });
    assert_ne!(before, reordered, "two fields of one type were swapped");
    let narrowed =
        described!({ Gone, Vacant, Acked { from: u64, to: u32 }, Held(Option<Vec<Kind>>) } { A, B });
    assert_ne!(before, narrowed, "a field was narrowed, which leaves a small varint as it was");
    let added =
        described!({ Gone, Vacant, Acked { from: u64, to: u64 }, Held(Option<Vec<Kind>>), New } { A, B });
    assert_ne!(before, added, "a variant was added");
    let nested =
        described!({ Gone, Vacant, Acked { from: u64, to: u64 }, Held(Option<Vec<Kind>>) } { A, B, C });
    assert_ne!(before, nested, "a variant was added to an enum that is deep inside the last variant");
}

#[test]
fn a_last_variant_is_an_addition_and_any_other_changes_the_first_level() {
    let frozen = described!({ Gone, Acked { to: u64 }, Held(Kind) } { A, B });
    let same = described!(&frozen, { Gone, Acked { to: u64 }, Held(Kind) } { A, B });
    assert_eq!((same.first_level(), same.additions()), (&*frozen, ""));

    let grown = described!(&frozen, { Gone, Acked { to: u64 }, Held(Kind), New } { A, B, C });
    assert_eq!(grown.first_level(), frozen);
    assert_eq!(grown.additions(), "\nRecord::Held(Kind::C)\n  = 02 02\n\nRecord::New\n  = 03\n");

    let inserted = described!(&frozen, { Gone, New, Acked { to: u64 }, Held(Kind) } { A, B });
    assert_ne!(inserted.first_level(), frozen);
    let widened = described!(&frozen, { Gone, Acked { to: u64, by: u8 }, Held(Kind) } { A, B });
    assert_ne!(widened.first_level(), frozen, "here even a zero takes a byte");
}
