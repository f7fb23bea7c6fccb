//! The documents must not point at nothing, and must tell of every test that is expected to fail.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

const PREFIX: &str = "known_issue_";

/// A link's title names the tests of the fault that the link describes.
#[test]
fn the_manual_names_every_expected_failure_and_no_other() {
    let list = fs::read_to_string(root().join("tests/cases/expected-failures.txt")).unwrap();
    let cases = list.lines().filter(|line| !line.starts_with('#'));
    let mut expected: BTreeSet<_> =
        cases.filter_map(|line| line.split_whitespace().next()).map(String::from).collect();
    expected.extend(files_in(&root(), "rs").iter().flat_map(|file| expected_failures_in(file)));

    let links = files_in(&root().join("docs"), "md").into_iter().flat_map(|page| links_of(&page));
    let named: BTreeSet<_> =
        links.flat_map(|link| link.title.split_whitespace().map(String::from).collect::<Vec<_>>()).collect();

    let unnamed: Vec<_> = expected.difference(&named).collect();
    assert!(unnamed.is_empty(), "no link's title in docs/ names {unnamed:?}");
    let stale: Vec<_> = named.difference(&expected).collect();
    assert!(stale.is_empty(), "docs/ names {stale:?}, which are not expected to fail");
}

#[test]
fn every_link_leads_to_a_file_and_a_heading_that_exist() {
    let mut dead = Vec::new();
    for page in &files_in(&root(), "md") {
        for link in links_of(page).iter().filter(|link| !link.target.contains("://")) {
            let (file, anchor) = link.target.split_once('#').unwrap_or((&link.target, ""));
            let file = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            if !file.exists() || !anchor.is_empty() && !anchors_of(&file).contains(anchor) {
                dead.push(format!("{}: {}", page.strip_prefix(root()).unwrap().display(), link.target));
            }
        }
    }
    assert!(dead.is_empty(), "these links are dead:\n{}", dead.join("\n"));
}

#[test]
fn the_index_of_bugs_lists_every_one() {
    let index = root().join("journal/bugs/README.md");
    let listed: BTreeSet<_> =
        links_of(&index).iter().map(|link| index.with_file_name(&link.target)).collect();
    let bugs = files_in(&root().join("journal/bugs"), "md");
    let missing: Vec<_> = bugs.iter().filter(|&bug| *bug != index && !listed.contains(bug)).collect();
    assert!(missing.is_empty(), "run scripts/index-bugs, which adds {missing:?}");
}

struct Link {
    target: String,
    title: String,
}

fn links_of(page: &Path) -> Vec<Link> {
    let text = fs::read_to_string(page).unwrap();
    let links = Parser::new_ext(&text, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, title, .. } | Tag::Image { dest_url, title, .. }) => {
            Some(Link { target: dest_url.into_string(), title: title.into_string() })
        }
        _ => None,
    });
    links.collect()
}

/// The headings of a page or of a folder's README, spelt as GitHub spells them in a link.
fn anchors_of(path: &Path) -> BTreeSet<String> {
    let page = if path.is_dir() { path.join("README.md") } else { path.to_owned() };
    let text = fs::read_to_string(page).unwrap();
    let (mut anchors, mut heading) = (BTreeSet::new(), String::new());
    for event in Parser::new(&text) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(words) | Event::Code(words) => heading.push_str(&words),
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|letter| letter.is_alphanumeric() || " -_".contains(letter));
                anchors.insert(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn expected_failures_in(file: &Path) -> Vec<String> {
    let source = fs::read_to_string(file).unwrap();
    let mut names = Vec::new();
    for (at, _) in source.match_indices(&format!("fn {PREFIX}")) {
        let name = source[at + "fn ".len()..].split('(').next().unwrap();
        let attributes = source[..at].rsplit("\n\n").next().unwrap();
        let names_its_failure = attributes.contains("#[should_panic(") && attributes.contains("expected =");
        assert!(names_its_failure, "{name} must say which failure it expects");
        assert!(!attributes.contains("#[ignore"), "{name} must run");
        names.push(name.to_owned());
    }
    names
}

/// The project's own files under `path` that have this extension.
fn files_in(path: &Path, extension: &str) -> Vec<PathBuf> {
    let is_foreign = ["target", ".git", "node_modules"].iter().any(|name| path.ends_with(name));
    match fs::read_dir(path) {
        Ok(_) if is_foreign => Vec::new(),
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path(), extension)).collect(),
        Err(_) if path.extension() == Some(extension.as_ref()) => vec![path.to_owned()],
        Err(_) => Vec::new(),
    }
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").canonicalize().unwrap()
}
