//! The rules, applied to this workspace and to a small one that breaks each of them.

use std::fs;
use std::path::Path;

#[test]
fn no_crate_imports_upward_and_no_files_import_each_other_in_a_circle() {
    let breaches = structure::breaches(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.."));
    assert!(breaches.is_empty(), "docs/internals/architecture.md forbids these:\n{}", breaches.join("\n"));
}

/// The first lines of the reports on a workspace with these files. Each crate has a folder of its own name.
fn breaches_of(crates: &[(&str, &str)], files: &[(&str, &str)]) -> Vec<String> {
    let root = tempfile::tempdir().unwrap();
    let write = |path: &str, text: &str| {
        let path = root.path().join("crates").join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    };
    for (folder, dependencies) in [("core/c", ""), ("drivers/d", ""), ("checks/t", "")].iter().chain(crates) {
        let name = folder.split_once('/').unwrap().1;
        write(&format!("{folder}/Cargo.toml"), &format!("[package]\nname = '{name}'\n{dependencies}"));
        write(&format!("{folder}/src/lib.rs"), "");
    }
    for (path, text) in files {
        write(path, text);
    }
    structure::breaches(root.path()).iter().map(|report| report.lines().next().unwrap().to_owned()).collect()
}

#[test]
fn an_upward_dependency_is_found_unless_only_tests_have_it() {
    let crates = [
        ("core/a", "[dependencies]\nc = '1'\nd = '1'\nio = { package = 'mio' }"),
        ("drivers/b", "[dependencies]\ntokio = '1'\n[target.unix.dependencies]\nt = '1'"),
        ("drivers/e", "[dependencies]\nupgrade = '1'\n[dev-dependencies]\nt = '1'"),
        ("core/topics", "[dependencies]\nmiddle = '1'"),
        ("core/middle", "[dependencies]\npulsar-wire = '1'"),
    ];
    let expected = [
        "a depends on d",
        "a depends on mio",
        "b depends on t",
        "e depends on upgrade",
        "topics depends on pulsar-wire",
    ];
    assert_eq!(breaches_of(&crates, &[]), expected);
}

#[test]
fn a_deciding_crate_may_not_use_the_clock_however_it_is_spelled() {
    for code in [
        "use std::time::{Duration, Instant};",
        "use std::time; fn f() { time::Instant::now(); }",
        "fn f() { println!(\"{:?}\", std::time::Instant::now()); }",
    ] {
        let files = [("core/c/src/lib.rs", code), ("drivers/d/src/lib.rs", code)];
        assert_eq!(breaches_of(&[], &files), ["c/lib.rs uses std::time::Instant"], "{code}");
    }
    let allowed = "use std::time::Duration; #[cfg(test)] mod tests { use std::fs; }";
    assert_eq!(breaches_of(&[], &[("core/c/src/lib.rs", allowed)]), [""; 0]);
}

#[test]
fn a_circle_is_found_through_re_exports_and_subfolders() {
    let with_leaf = |leaf| {
        let files = [
            ("drivers/d/src/lib.rs", "mod a; mod b; pub use a::A; pub use b::*;"),
            ("drivers/d/src/a.rs", "use crate::B; pub struct A(B);"),
            ("drivers/d/src/b/mod.rs", "mod leaf; pub struct B(leaf::Leaf);"),
            ("drivers/d/src/b/leaf.rs", leaf),
        ];
        breaches_of(&[], &files)
    };
    assert_eq!(with_leaf("pub struct Leaf;"), [""; 0]);
    assert_eq!(with_leaf("pub struct Leaf(Box<crate::A>);"), ["d has a circle: a, b"]);
    assert_eq!(with_leaf("use super::B; pub struct Leaf(Box<B>);"), ["d/b has a circle: leaf, mod"]);
}

/// A fast hash has no key, so a client could choose names or ids that all collide. A keyed one would not replay.
#[test]
fn no_hash_table_that_serves_clients_is_keyed_by_what_they_choose() {
    // The broker numbers all of these but the key slots, which are too few to collide much.
    let allowed = [
        "ClientId",
        "GuestNumber",
        "Handle",
        "LedgerId",
        "LinkId",
        "MetaId",
        "Offset",
        "OwnAttachment",
        "ShardId",
        "u16",
    ];
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut paths = [
        "core/lane",
        "core/mqtt",
        "core/pulsar",
        "core/records",
        "core/topics",
        "drivers/admin-api",
        "drivers/broker",
    ]
    .map(|name| crates.join(name).join("src"))
    .to_vec();
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            continue;
        }
        let text = fs::read_to_string(&path).unwrap();
        for rest in text.split("FxHashMap<").skip(1).chain(text.split("FxHashSet<").skip(1)) {
            let key = rest.split([',', '>']).next().unwrap();
            assert!(allowed.contains(&key), "{} hashes {key}; use a tree", path.display());
        }
    }
}
