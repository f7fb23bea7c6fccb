use super::*;

const MEGABYTE: u64 = 1 << 20;

/// Written as `name=value`, or as a bare name for a deletion.
fn changes(text: &str) -> Changes {
    let each = text
        .split_whitespace()
        .map(|it| it.split_once('=').map_or((it, None), |(name, value)| (name, Some(value))));
    Changes(each.map(|(name, value)| (name.into(), value.map(Into::into))).collect())
}

struct Topic {
    properties: Notes,
    own: Retention,
}

impl Topic {
    fn with(settings: &str) -> Self {
        let mut properties = Notes::new();
        Self { own: changes(settings).create(&mut properties), properties }
    }

    /// The age, the size and the time to live that are then in force, in a namespace that has 5, 6 and 7.
    fn set(&mut self, settings: &str) -> [Option<u64>; 3] {
        changes(settings).apply(&mut self.properties, &mut self.own);
        let namespace =
            Retention { age_seconds: Some(5), bytes: Some(6), ttl_seconds: Some(7), ..Retention::default() };
        let in_force = self.own.over(namespace);
        [in_force.age_seconds, in_force.bytes, in_force.ttl_seconds]
    }
}

const INHERITED: [Option<u64>; 3] = [Some(5), Some(6), Some(7)];

#[test]
fn a_topic_never_keeps_less_than_was_asked_for() {
    let kept = |settings| Topic::with(settings).set("");
    assert_eq!(kept("segment.bytes=1"), INHERITED);
    assert_eq!(kept("retention.ms=60001 retention.bytes=0"), [Some(120), Some(MEGABYTE), None]);
    assert_eq!(kept("retention.ms=9223372036854775807"), [None; 3]);
    assert_eq!(kept("cleanup.policy=compact retention.ms=1"), [None; 3]);
    assert_eq!(kept("cleanup.policy=compact,delete retention.ms=1"), [Some(60), None, None]);
    for unfit in ["message.timestamp.type=LogAppendTime", "remote.storage.enable=true", "retention.ms=-2"] {
        assert!(changes(unfit).check().is_err(), "{unfit}");
    }
}

#[test]
fn a_setting_that_is_given_again_is_enforced_again() {
    for setting in ["retention.ms=-1", "cleanup.policy=compact"] {
        let mut topic = Topic::with(setting);
        topic.own.age_seconds = Some(60);
        assert_eq!(topic.set(setting)[0], None, "{setting}");
    }
}

#[test]
fn no_other_setting_revives_a_limit_that_an_operator_has_lifted() {
    for steps in [
        &["retention.bytes=1"][..],
        &["cleanup.policy=delete"],
        &["cleanup.policy=compact", "cleanup.policy"],
    ] {
        let mut topic = Topic::with("retention.ms=60000");
        topic.own.age_seconds = Retention::LIFTED;
        assert!(steps.iter().all(|step| topic.set(step)[0].is_none()), "{steps:?}");
    }
    let mut topic = Topic::with("cleanup.policy=compact retention.ms=60000");
    topic.own.age_seconds = Retention::LIFTED;
    assert_eq!(topic.set("cleanup.policy=delete")[0], None);
    topic.own.age_seconds = Some(600);
    assert_eq!(
        ["cleanup.policy=compact", "cleanup.policy"].map(|step| topic.set(step)[0]),
        [None, Some(600)]
    );
}

#[test]
fn a_limit_waits_for_a_policy_that_deletes() {
    let mut topic = Topic::with("cleanup.policy=compact");
    assert_eq!(topic.set("retention.ms=90000"), [None; 3]);
    assert_eq!(describe(&topic.properties, [-1, -1])["retention.ms"].0, "90000");
    assert_eq!(topic.set("cleanup.policy=delete")[0], Some(120));
    assert_eq!(
        [2, 3].map(|minutes| describe(&topic.properties, [minutes, -1])["retention.ms"].0.clone()),
        ["90000", "180000"]
    );
}

#[test]
fn a_setting_spares_a_topics_own_time_to_live_and_ends_with_all_that_it_has_waived() {
    for own in [None, Some(3), Retention::LIFTED] {
        let mut topic = Topic::with("");
        topic.own.ttl_seconds = own;
        let before = topic.set("");
        assert_eq!(
            topic.set("retention.ms=60000"),
            [Some(60), Some(6), own.filter(|_| own != Retention::LIFTED)]
        );
        assert_eq!(topic.set("retention.ms"), before);
    }
    assert_eq!(Topic::with("retention.ms=-1").set("retention.ms"), INHERITED);
    assert_eq!(Topic::with("cleanup.policy=compact").set("cleanup.policy"), INHERITED);
}

#[test]
fn a_policy_that_comes_and_goes_leaves_each_limit_as_it_was() {
    for created in ["", "retention.ms=-1", "retention.bytes=1", "retention.ms=1 retention.bytes=1"] {
        for changed in ["", "retention.ms=90000", "retention.bytes=-1", "retention.ms"] {
            let mut topic = Topic::with(created);
            let before = topic.set(changed);
            assert_eq!(topic.set("cleanup.policy=compact"), [None; 3]);
            assert_eq!(topic.set("cleanup.policy=delete"), before, "{created}, and then {changed}");
        }
        let mut topic = Topic::with(&format!("cleanup.policy=compact {created}"));
        assert_eq!(topic.set("cleanup.policy"), Topic::with(created).set(""), "{created}");
    }
}
