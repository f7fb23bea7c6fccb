//! Which quirks a client is known to have, judged by its `Connect`. One that is not known is assumed to have none.
//!
//! Each workaround's file names the releases in which its fault was shown, and says what a later one gets. The rule for a
//! release that nobody has tried is that a wrong assumption may cost it time or a refusal, but never a message. So a
//! workaround that only waits, refuses or keeps stays on. One that provokes the client, and relies on how it reacts, ends
//! with the last release that is known to react so.

use std::ops::Range;

use pulsar_wire::Connect;
use topics::{ClientQuirks, Counting};

// How the official clients begin their versions. Older releases announce themselves otherwise, and not all of those
// count their reconnections.
const JAVA: &str = "Pulsar-Java-";
const CPP: &str = "Pulsar-CPP-";
const GO: &str = "Pulsar-Go-";
/// How Go's client began its version up to 0.15, and in 0.16.
const GO_BEFORE_0_17: [&str; 2] = ["Pulsar Go ", "Pulsar-Go-v0.16."];
/// The protocol version of pulsar-rs. The official clients have announced later ones for years.
const PLAIN_PROTOCOL: i32 = 12;
const FIRST_RESENDING_PULSAR_RS: [u32; 3] = [6, 9, 1];
/// It takes a consumer for connected as soon as it has sent its subscribe.
const FIRST_CPP_THAT_CONNECTS_EARLY: [u32; 3] = [4, 0, 1];
/// A lazy producer of a partition no longer numbers a message before its first attach is answered.
const FIRST_CPP_THAT_AWAITS_ITS_COUNT: [u32; 3] = [3, 4, 1];
/// A producer's attach counts its reconnections.
const FIRST_CPP_WITH_EPOCHS: [u32; 3] = [2, 6, 2];

/// These hear a close that comes before the answer to their subscribe, and then subscribe exactly once more. Earlier ones
/// miss it, and 0.22 abandons the subscribe.
const GO_THAT_HEEDS_EARLY_EVICTION: Range<[u32; 2]> = [0, 20]..[0, 22];
/// It grants no permits for an obsolete answer, and begins a batch's acks from the ack set of its delivery.
const FIRST_GO_WITH_GENERATIONS: [u32; 2] = [0, 22];

/// A family of clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dialect {
    /// The official client for Java.
    Java,
    /// The official client for C++, and those for Python and Node.js, which are built on it.
    Cpp,
    /// An official client that writes its requests and its sends from two queues, in no fixed order.
    Go,
    /// A recent pulsar-rs. It obeys `CloseProducer` and then resends, with a new publish time.
    PulsarRs,
    /// It notices only a closed socket.
    Plain,
    /// Any other.
    #[default]
    Unknown,
}

impl Dialect {
    /// The family of the client that sent `connect`.
    pub fn of(connect: &Connect) -> Self {
        let pulsar_rs = connect.client_version.strip_prefix("pulsar-rs-v").unwrap_or_default();
        if release(pulsar_rs).ge(FIRST_RESENDING_PULSAR_RS) {
            Self::PulsarRs
        } else if connect.protocol_version <= PLAIN_PROTOCOL || !pulsar_rs.is_empty() {
            Self::Plain
        } else if connect.client_version.starts_with(GO) {
            Self::Go
        } else if connect.client_version.starts_with(JAVA) {
            Self::Java
        } else if connect.client_version.starts_with(CPP) {
            Self::Cpp
        } else {
            Self::Unknown
        }
    }

    /// Whether its consumers hold the broker to the largest size of a message that it has announced.
    pub fn enforces_size(self) -> bool {
        matches!(self, Self::Java | Self::Cpp | Self::Go)
    }

    /// What the topics may assume of it.
    pub fn client_quirks(self) -> ClientQuirks {
        let none = ClientQuirks::default();
        let official = ClientQuirks {
            counts_reconnections: true,
            closes_for_good: true,
            dates_chunks_alike: true,
            ..none
        };
        match self {
            Self::Java => ClientQuirks { keeps_permit_of_start: true, ..official },
            Self::Cpp => ClientQuirks {
                counting: Counting::Recounting,
                asks_before_attaching: true,
                asks_again_for_a_schema: true,
                counts_acked_messages: true,
                shares_size_max: true,
                keeps_permit_of_start: true,
                starts_afresh_when_attached: true,
                ..official
            },
            Self::Go => ClientQuirks {
                counting: Counting::Overtaking,
                attaches_twice: true,
                overtakes_sends: true,
                counts_acked_messages: true,
                misplaces_readers: true,
                takes_a_name: true,
                waits_for_its_seek: true,
                keeps_start_after_seek: true,
                dies_of_a_refused_send: true,
                sums_batch_acks: true,
                keeps_gathered_acks: true,
                strands_transactions: true,
                hides_transactions: true,
                attaches_after_closing: true,
                miscredits_chunks: true,
                asks_again_for_a_list: true,
                starts_afresh_when_attached: true,
                ..official
            },
            Self::PulsarRs => ClientQuirks {
                counting: Counting::FromZero,
                restamps_resends: true,
                keeps_its_queue: true,
                knows_late_receipts: true,
                acks_by_index: true,
                repeats_first_subscribe: true,
                ..none
            },
            Self::Plain => ClientQuirks {
                ignores_eviction: true,
                knows_late_receipts: true,
                acks_by_index: true,
                repeats_first_subscribe: true,
                ..none
            },
            Self::Unknown => none,
        }
    }
}

/// What the topics may assume of the client that sent `connect`.
pub fn client_quirks_of(connect: &Connect) -> ClientQuirks {
    let dialect = Dialect::of(connect);
    // Older releases of the clients for Java and C++ announce nothing but their number.
    let is_old = dialect == Dialect::Unknown && release(&connect.client_version).count() >= 2;
    let may_be_java = dialect == Dialect::Java || is_old;
    // Java's client has given its name since 3.0, and C++'s since 3.2. Both list their features since 2.6, and since 2.8
    // Java's has one that C++'s lacks.
    let lacks_javas_feature =
        connect.feature_flags.as_ref().is_some_and(|flags| !flags.broker_entry_metadata);
    let major = release(&connect.client_version).next();
    // Without credentials, Java's sends empty ones, and C++'s sends none. Either may show an empty token.
    let is_javas_blank = connect.auth_data.as_ref().is_some_and(|it| it.is_empty())
        && connect.auth_method_name.as_deref() != Some("token");
    let may_be_cpp_2 = is_old && major == Some(2) && !is_javas_blank;
    let hides_reconnections = may_be_cpp_2 && release(&connect.client_version).lt(FIRST_CPP_WITH_EPOCHS);
    let is_old_cpp =
        hides_reconnections || (may_be_cpp_2 && lacks_javas_feature) || (is_old && major == Some(3));
    let java_release = || release(connect.client_version.strip_prefix("Pulsar-Java-v").unwrap_or_default());
    let go_release = go_release(connect).filter(|_| dialect == Dialect::Go);
    ClientQuirks {
        counting: if is_old_cpp { Counting::Recounting } else { dialect.client_quirks().counting },
        numbers_before_attaching: is_old_cpp
            || (dialect == Dialect::Cpp && cpp_release(connect).lt(FIRST_CPP_THAT_AWAITS_ITS_COUNT)),
        hides_reconnections,
        shows_acked_messages: is_old_cpp || dialect.client_quirks().acks_by_index,
        drops_chunks_below_its_ack: may_be_java,
        drops_during_its_seek: may_be_java,
        grants_after_its_seek: java_release().ge([3, 3])
            || (java_release().ge([3, 0, 7]) && java_release().lt([3, 1])),
        hides_its_epoch: may_be_java,
        keeps_gathered_acks: may_be_java,
        sends_before_answer: may_be_java,
        doubles_first_permit: cpp_release(connect).ge(FIRST_CPP_THAT_CONNECTS_EARLY),
        forgets_its_only_permit: may_be_java,
        needs_quiet_before_eviction: may_be_java,
        trips_over_old_chunks: dialect == Dialect::Cpp || is_old || is_go_before(connect, [0, 21]),
        trips_over_the_end: dialect == Dialect::Cpp || is_old_cpp || go_version(connect).is_some(),
        heeds_early_eviction: go_release.is_some_and(|it| GO_THAT_HEEDS_EARLY_EVICTION.contains(&it)),
        // A program that is built with a replaced module names no release, and so gets both of these.
        grants_for_each_answer: dialect == Dialect::Go
            && go_release.is_none_or(|it| it < FIRST_GO_WITH_GENERATIONS),
        inherits_acks: dialect == Dialect::Go && go_release.is_none_or(|it| it >= FIRST_GO_WITH_GENERATIONS),
        serves_callers_in_turn: connect.client_version.starts_with(pulsar_wire::HTTP_RELAY),
        ..dialect.client_quirks()
    }
}

/// The size of the largest message, as the client is to be told if this broker takes `size_max`, and its quirks with that.
pub fn size_and_quirks_of(connect: &Connect, size_max: usize) -> (usize, ClientQuirks) {
    let client_quirks = client_quirks_of(connect);
    let size_max =
        if client_quirks.shares_size_max { size_max.max(ClientQuirks::SHARED_SIZE_MIN) } else { size_max };
    (
        size_max,
        ClientQuirks {
            size_max: Dialect::of(connect).enforces_size().then_some(size_max as u32),
            ..client_quirks
        },
    )
}

/// Whether the client gives up on a first subscribe that is told to try again, unless its consumer is also closed.
pub fn ignores_try_again(connect: &Connect) -> bool {
    cpp_release(connect).ge(FIRST_CPP_THAT_CONNECTS_EARLY)
}

/// Whether the client listens for a consumer only once its subscribe has been answered. It must name its release.
pub fn listens_late(connect: &Connect) -> bool {
    is_go_before(connect, [0, 20]) && !is_go_before(connect, [0, 1])
}

/// Whether the client is Go's, and was built so that it does not know its release.
pub fn hides_go_release(connect: &Connect) -> bool {
    go_version(connect).is_some() && go_release(connect).is_none()
}

/// Empty for any other client.
fn cpp_release(connect: &Connect) -> impl Iterator<Item = u32> {
    release(connect.client_version.strip_prefix("Pulsar-CPP-v").unwrap_or_default())
}

/// Why the client may not publish, if no broker can serve its producers rightly.
///
/// Before 0.17, Go's client rotates its queue while it resends, and matches receipts against whichever send is first
/// just then. Nothing that it sends shows when it has finished, so no receipt is ever known to be safe.
pub fn bar_to_publishing(connect: &Connect) -> Option<&'static str> {
    let version = &connect.client_version;
    let claims_later =
        version.strip_prefix("Pulsar Go v").is_some_and(|claimed| release(claimed).ge([0, 17]));
    (GO_BEFORE_0_17.iter().any(|prefix| version.starts_with(prefix)) && !claims_later).then_some(
        "this release of pulsar-client-go doubles and loses messages when it resends them; publish with 0.17.0 or later",
    )
}

fn go_version(connect: &Connect) -> Option<&str> {
    [GO, "Pulsar Go "].iter().find_map(|prefix| connect.client_version.strip_prefix(prefix))
}

/// The major and the minor number, if the client is Go's and names them.
fn go_release(connect: &Connect) -> Option<[u32; 2]> {
    let mut numbers = release(go_version(connect)?.trim_start_matches('v'));
    Some([numbers.next()?, numbers.next()?])
}

fn is_go_before(connect: &Connect, first: [u32; 2]) -> bool {
    go_version(connect).is_some_and(|version| release(version.trim_start_matches('v')).lt(first))
}

fn release(version: &str) -> impl Iterator<Item = u32> {
    version.split('.').map_while(|number| number.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_token_does_not_make_an_early_release_java_s() {
        let countings = ["token", "none"].map(|method| {
            let connect = Connect {
                client_version: "2.5.2".into(),
                protocol_version: 15,
                auth_method_name: Some(method.into()),
                auth_data: Some(Default::default()),
                ..Connect::default()
            };
            client_quirks_of(&connect).counting
        });
        assert_eq!(countings, [Counting::Recounting, Counting::Rising]);
    }

    #[test]
    fn no_release_of_go_s_is_provoked_unless_its_reaction_is_known() {
        for (release, expected) in [
            ("v0.19.0", [false, true, false]),
            ("v0.20.0", [true, true, false]),
            ("v0.21.3-billing", [true, true, false]),
            ("v0.22.0", [false, false, true]),
            ("v0.23.0", [false, false, true]),
            ("v1.0.0", [false, false, true]),
            ("version-unknown", [false, true, true]),
        ] {
            let client_version = format!("{GO}{release}");
            let client_quirks =
                client_quirks_of(&Connect { client_version, protocol_version: 20, ..Connect::default() });
            let found = [
                client_quirks.heeds_early_eviction,
                client_quirks.grants_for_each_answer,
                client_quirks.inherits_acks,
            ];
            assert_eq!(found, expected, "{release}");
        }
    }

    #[test]
    fn clients_are_known_by_their_names_and_releases() {
        for (version, protocol_version, dialect) in [
            ("Pulsar-Java-v4.2.4", 21, Dialect::Java),
            ("Pulsar-Go-v0.21.0", 20, Dialect::Go),
            ("Pulsar Go 0.1", 13, Dialect::Unknown),
            ("Pulsar-CPP-v3.7.2", 20, Dialect::Cpp),
            ("Another client 1.0", 13, Dialect::Unknown),
            ("2.0.1-incubating", 12, Dialect::Plain),
            ("pulsar-rs-v6.9.0", 12, Dialect::Plain),
            ("pulsar-rs-v6.9.0", 21, Dialect::Plain),
            ("pulsar-rs-v6.9.1", 12, Dialect::PulsarRs),
            ("pulsar-rs-v6.10.0", 21, Dialect::PulsarRs),
        ] {
            let connect = Connect { client_version: version.into(), protocol_version, ..Connect::default() };
            assert_eq!(Dialect::of(&connect), dialect, "{version}");
        }
    }
}
