//! Where each record lives. Numbers have a fixed width, so that keys sort as the numbers do.

use ledger::{DiskId, GenerationId, Key, ShardId, Tenure};

/// Every key begins with this.
pub const ROOT: &str = "/ledgerline/";
/// The cluster's settings.
pub const CLUSTER: &str = "/ledgerline/cluster";
/// The versions of the formats that the cluster uses.
pub const FORMATS: &str = "/ledgerline/formats";
/// Rewritten by every write, so that its revision tells how recent the whole store is.
pub const CLOCK: &str = "/ledgerline/clock";
/// Written by a starting etcd member, to prove that the others have a quorum without it.
pub const BARRIER: &str = "/ledgerline/barrier";
/// The last Raft term that has been vouched for.
pub const TERM: &str = "/ledgerline/term";
/// What the store held when each roll call gave way to the next.
pub const STARTS: &str = "/ledgerline/starts";

/// All that brokers watch. It stays small however much data the cluster keeps.
pub const LIVE: &str = "/ledgerline/live/";
pub const SHARDS: &str = "/ledgerline/live/shard/";
pub const BROKERS: &str = "/ledgerline/live/broker/";
/// The common prefix of [`STORAGE`], [`PRESENCE`] and [`ROLL_CALL`]. Storage nodes watch it.
pub const NODES: &str = "/ledgerline/live/storage";
pub const STORAGE: &str = "/ledgerline/live/storage/";
pub const PRESENCE: &str = "/ledgerline/live/storage-presence/";
pub const ROLL_CALL: &str = "/ledgerline/live/storage-roll-call";
/// The level that nodes may write. It lies under [`NODES`] so that storage nodes hear of it too. Absent means 1.
pub const LEVEL: &str = "/ledgerline/live/storage-level";
pub const RETENTION: &str = "/ledgerline/live/retention/";
/// Of a retention that has been written since a restore, the limits that nobody has set since.
pub const UNCONFIRMED: &str = "/ledgerline/live/unconfirmed/";
/// The checksums of the retentions, which lie here so that a broker's watch brings them along.
pub const RETENTION_CHECKSUMS: &str = "/ledgerline/live/retention-checksum/";
/// Rewritten with every limit, so that its revision tells how recent they all are. Storage nodes remember that, so an
/// upgrade leaves the record as it is, and its value must never be read.
pub const LIMITS_CHANGED: &str = "/ledgerline/live/limits-changed";
/// Says which retentions are from before a restore.
pub const RESTORED: &str = "/ledgerline/live/restored";
pub const NAMESPACES: &str = "/ledgerline/live/namespace/";
pub const PARTITIONED: &str = "/ledgerline/live/partitioned/";
/// The number of partitions that a growth under way may give a topic at any moment. For one that is being deleted it
/// is the largest number.
pub const GROWING: &str = "/ledgerline/live/growing/";
/// Below it, each broker has a record for each lane, on its lease.
pub const BUSY: &str = "/ledgerline/live/busy/";
/// The level below which no process runs. It lies under [`BUSY`], where release 0.1.0 meets it and stops.
pub const FLOOR: &str = "/ledgerline/live/busy/lowest-level";
/// The members that are running, from level 2 on. Earlier builds pass over it, so it is written at any level.
pub const MEMBERS: &str = "/ledgerline/live/member/";
/// The members, brokers and gateways that ought to run. Earlier builds pass over it, so it is written at any level.
pub const ROSTER: &str = "/ledgerline/live/roster/";
/// The broker that writes the restore points, if that is not the first or must be relieved. It needs level 2.
pub(crate) const KEEPER: &str = "/ledgerline/live/keeper";
pub const MOVES: &str = "/ledgerline/live/moves";

pub const TENANTS: &str = "/ledgerline/tenant/";
/// Every topic, with its number of partitions. A partitioned one is under [`PARTITIONED`] as well.
pub const TOPICS: &str = "/ledgerline/topic/";
/// The topics that are being deleted, and those that are being given more partitions.
pub const DELETIONS: &str = "/ledgerline/deletion/";
pub(crate) const GROWTHS: &str = "/ledgerline/growth/";
/// The subscriptions with a skip whose caller may not have had its answer.
pub const SKIPS: &str = "/ledgerline/skip/";
/// Each namespace's grants, and a key that is rewritten with those and with each tenant.
pub const GRANTS: &str = "/ledgerline/grants/";
pub const GRANTS_CHANGED: &str = "/ledgerline/grants-changed";
/// Each namespace's feeds. One that exists is under [`TOPICS`] as well.
pub const FEEDS: &str = "/ledgerline/feeds/";
/// The last keys of the OpenID provider. Brokers write them anew, so no copy is kept.
pub(crate) const PROVIDER_KEYS: &str = "/ledgerline/provider-keys";
const NOTES: &str = "/ledgerline/notes/";
pub const SCHEMAS: &str = "/ledgerline/schema/";
pub const SCHEMA_INDEXES: &str = "/ledgerline/schema-index/";
/// For some namespaces, a number above those of all their forgotten schemas. It outlives them.
const SCHEMA_FLOORS: &str = "/ledgerline/schema-floor/";
const QUOTAS: &str = "/ledgerline/quota/";
pub const USAGE: &str = "/ledgerline/usage/";
const WATCHERS: &str = "/ledgerline/watchers/";
/// For each process that is listed as running, the highest level that it knows.
pub(crate) const EDITIONS: &str = "/ledgerline/edition/";
pub const LOADS: &str = "/ledgerline/load/";
pub const IMPASSES: &str = "/ledgerline/impasse/";
/// The count that each storage disk is known to have reached, by which an old copy of it is recognised.
pub const MARKS: &str = "/ledgerline/mark/";
/// For each storage disk, a number that its file system has given its directory, and that no copy of the files has.
pub(crate) const PLACES: &str = "/ledgerline/place/";
/// A storage disk came to a cold start as a copy, and no broker has since asked the bucket whether the cluster has ended.
pub(crate) const PUT_BACK: &str = "/ledgerline/put-back";
/// For each storage node, the revision of [`LIMITS_CHANGED`] that it has saved on its disk.
pub const LIMITS_SAVED: &str = "/ledgerline/limits-saved/";
pub const CLOSED: &str = "/ledgerline/closed/";
const LINEAGE: &str = "/ledgerline/lineage/";
const SEATS: &str = "/ledgerline/seat/";
/// The closed generations that have an empty seat, each with the nodes in its other seats.
pub const VACANCIES: &str = "/ledgerline/vacant/";
/// For each shard and closed generation, the checksum of its record.
pub(crate) const CHECKSUMS: &str = "/ledgerline/checksum/";

/// For each storage node that copies the catalogue, how far it has saved that.
pub const CATALOGUE_SAVED: &str = "/ledgerline/catalogue-saved/";
/// Written with every deletion from the catalogue, so that the absence of a record has a revision too.
pub const CATALOGUE_TOUCHED: &str = "/ledgerline/catalogue-touched";
/// Which catalogue the store holds during a roll call.
pub const CATALOGUE_ORIGIN: &str = "/ledgerline/catalogue-origin";
/// The same, for each roll call that has ended without nodes which may have had a newer one.
pub(crate) const SKIPPED: &str = "/ledgerline/skipped/";
/// For each of those, the newest catalogue whose rights the store has been given.
pub(crate) const HANDED_IN: &str = "/ledgerline/handed-in/";
/// The roles whose rights in a namespace have been set or revoked after such a roll call.
pub(crate) const ROLES_CHANGED: &str = "/ledgerline/role-changed/";
/// The namespaces in which a policy has been set to the value that it had, after such a roll call.
pub(crate) const POLICIES_SET: &str = "/ledgerline/policies-set/";
/// The roll call with which the store was last rebuilt, or none. It is absent if the cluster is older than contents.
pub const REBUILT: &str = "/ledgerline/rebuilt";
/// Present from the first write of a rebuild until its last.
pub const HALF_REBUILT: &str = "/ledgerline/half-rebuilt";

/// The number by which the cluster knows its bucket. A restored cluster draws its own, so it is no part of the catalogue.
pub const BUCKET: &str = "/ledgerline/bucket";
/// The time of the newest restore point. Before the first, it is when a broker first ran with a bucket.
pub(crate) const BACKED_UP: &str = "/ledgerline/backed-up";

/// For each storage node that an unused store has refused, the cluster to which it belongs.
pub const STRANGERS: &str = "/ledgerline/strangers/";

/// Present while the cluster is being restored or handed over, and once another has taken its place.
pub const SITE: &str = "/ledgerline/site";
/// The shards that a restore from a bucket has written. Until one is opened, no generation has its records.
pub const INHERITED_SHARDS: &str = "/ledgerline/inherited-shards";
/// The transactions with lower numbers are from before the cluster was restored from a bucket.
pub const ABORTED_BELOW: &str = "/ledgerline/live/aborted-below";

/// What clients and administrators change. Storage nodes copy it, and a rebuild writes it back as it was.
pub(crate) const CATALOGUE: &[&str] = &[
    RETENTION,
    UNCONFIRMED,
    RETENTION_CHECKSUMS,
    NAMESPACES,
    PARTITIONED,
    GROWING,
    TENANTS,
    TOPICS,
    FEEDS,
    DELETIONS,
    GROWTHS,
    SKIPS,
    GRANTS,
    GRANTS_CHANGED,
    NOTES,
    SCHEMAS,
    SCHEMA_INDEXES,
    SCHEMA_FLOORS,
    QUOTAS,
    USAGE,
    ABORTED_BELOW,
    CATALOGUE_TOUCHED,
];
/// What the cluster knows of itself. It is kept as the catalogue is, but a cluster that is restored from a bucket has its own.
pub(crate) const OWN: &[&str] = &[SITE, BUCKET, LEVEL, FLOOR, ROLES_CHANGED, POLICIES_SET];
/// What else they copy, for a rebuild to decide by.
pub(crate) const COPIED_BESIDES: &[&str] =
    &[CLUSTER, STORAGE, ROLL_CALL, STARTS, RESTORED, REBUILT, INHERITED_SHARDS, MARKS, PLACES, PUT_BACK];

/// Whether a list under this prefix can be long. The others are one namespace's usage or watchers, a number for each
/// storage node or skip, or the checksums that come with a long list.
pub fn grows_with_the_cluster(prefix: &str) -> bool {
    ![USAGE, WATCHERS, LIMITS_SAVED, SKIPPED, CHECKSUMS].iter().any(|short| prefix.starts_with(short))
}

/// Where the checksum of this record lies, or those of the records under this prefix.
pub fn checksum(key: &str) -> String {
    match key.strip_prefix(RETENTION) {
        Some(scope) => format!("{RETENTION_CHECKSUMS}{scope}"),
        None => key.replacen("/ledgerline/", CHECKSUMS, 1),
    }
}

pub fn shard(shard: ShardId) -> String {
    format!("{SHARDS}{:010}", shard.0)
}

/// The inverse of [`shard`].
pub fn parse_shard(key: &str) -> Option<ShardId> {
    key.strip_prefix(SHARDS)?.parse().ok().map(ShardId)
}

pub fn impasse(shard: ShardId) -> String {
    format!("{IMPASSES}{:010}", shard.0)
}

pub fn broker(name: &str) -> String {
    format!("{BROKERS}{name}")
}

pub fn member(name: &str) -> String {
    format!("{MEMBERS}{name}")
}

pub fn storage(name: &str) -> String {
    format!("{STORAGE}{name}")
}

pub fn mark(disk: DiskId) -> String {
    format!("{MARKS}{disk}")
}

pub fn limits_saved(node: &str) -> String {
    format!("{LIMITS_SAVED}{node}")
}

pub fn presence(name: &str) -> String {
    format!("{PRESENCE}{name}")
}

/// The retention record of a namespace or of a topic.
pub fn retention(scope: &str) -> String {
    format!("{RETENTION}{scope}")
}

pub fn unconfirmed(scope: &str) -> String {
    format!("{UNCONFIRMED}{scope}")
}

/// The notes on a namespace or on a topic.
pub fn notes(scope: &str) -> String {
    format!("{NOTES}{scope}")
}

pub fn feeds(namespace: &str) -> String {
    format!("{FEEDS}{namespace}")
}

pub fn grants(namespace: &str) -> String {
    format!("{GRANTS}{namespace}")
}

pub fn tenant(name: &str) -> String {
    format!("{TENANTS}{name}")
}

pub fn namespace(name: &str) -> String {
    format!("{NAMESPACES}{name}")
}

pub fn topic(path: &str) -> String {
    format!("{TOPICS}{path}")
}

pub fn partitioned(path: &str) -> String {
    format!("{PARTITIONED}{path}")
}

pub fn growing(path: &str) -> String {
    format!("{GROWING}{path}")
}

pub fn deletion(path: &str) -> String {
    format!("{DELETIONS}{path}")
}

/// The deletion of all the plain topics of a namespace.
pub fn clearance(namespace: &str) -> String {
    deletion(&records::intents::clearance_of(namespace))
}

pub fn growth(path: &str) -> String {
    format!("{GROWTHS}{path}")
}

pub fn skip(path: &str, subscription: &str) -> String {
    format!("{SKIPS}{path}/{subscription}")
}

pub fn schema_index(path: &str) -> String {
    format!("{SCHEMA_INDEXES}{path}")
}

/// Namespaces may share one, so that no more than 65,536 are ever left behind.
pub fn schema_floor(namespace: &str) -> String {
    format!("{SCHEMA_FLOORS}{:05}", crc32c::crc32c(namespace.as_bytes()) as u16)
}

pub fn schema(path: &str, version: u64) -> String {
    format!("{SCHEMAS}{path}/{version:020}")
}

pub fn quota(namespace: &str) -> String {
    format!("{QUOTAS}{namespace}")
}

pub fn watchers_of(namespace: &str) -> String {
    format!("{WATCHERS}{namespace}/")
}

pub fn usage_of(namespace: &str) -> String {
    format!("{USAGE}{namespace}/")
}

pub fn usage(namespace: &str, stripe: usize) -> String {
    format!("{}{stripe:02}", usage_of(namespace))
}

pub fn loads_of(broker: &str) -> String {
    format!("{LOADS}{broker}/")
}

pub fn closed_of(shard: ShardId) -> String {
    format!("{CLOSED}{:010}/", shard.0)
}

pub fn closed(shard: ShardId, generation: GenerationId) -> String {
    format!("{}{:020}", closed_of(shard), generation.0)
}

pub fn lineage_of(shard: ShardId) -> String {
    format!("{LINEAGE}{:010}/", shard.0)
}

pub fn tenure(shard: ShardId, tenure: Tenure) -> String {
    format!("{}{tenure}", lineage_of(shard))
}

pub fn seats_of(node: &str) -> String {
    format!("{SEATS}{node}/")
}

pub fn seats_in(node: &str, shard: ShardId) -> String {
    format!("{}{:010}/", seats_of(node), shard.0)
}

pub fn seat(node: &str, key: Key) -> String {
    format!("{}{:020}/{}", seats_in(node, key.shard), key.generation.0, key.tenure)
}

pub fn vacancy(shard: ShardId, generation: GenerationId) -> String {
    format!("{VACANCIES}{:010}/{:020}", shard.0, generation.0)
}

/// The inverse of [`seat`], for this node's keys alone.
pub fn parse_seat(node: &str, key: &str) -> Option<Key> {
    let (shard, rest) = key.strip_prefix(&seats_of(node))?.split_once('/')?;
    let (generation, tenure) = rest.split_once('/')?;
    Some(Key {
        shard: ShardId(shard.parse().ok()?),
        generation: GenerationId(generation.parse().ok()?),
        tenure: Tenure::parse(tenure)?,
    })
}

pub(crate) fn policies_set(namespace: &str) -> String {
    format!("{POLICIES_SET}{namespace}")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The keys that no storage node copies, and why a rebuild does not need them.
    const DISPOSABLE: &[(&[&str], &str)] = &[
        (&[ROOT, LIVE, NODES], "only a prefix of others"),
        (
            &[FORMATS, CLOCK, BARRIER, TERM, CATALOGUE_ORIGIN, SKIPPED, HANDED_IN, STRANGERS, HALF_REBUILT],
            "it describes the store that holds it",
        ),
        (
            &[LIMITS_CHANGED, LIMITS_SAVED, CATALOGUE_SAVED],
            "it stands for a revision of the store that holds it",
        ),
        (
            &[BROKERS, PRESENCE, MEMBERS, BUSY, WATCHERS, EDITIONS, LOADS],
            "it ends with the process that wrote it",
        ),
        (&[ROSTER], "the nodes that run enter themselves again"),
        (&[KEEPER], "the first broker keeps the backup until it must be relieved again"),
        (&[PROVIDER_KEYS], "the brokers fetch them again"),
        (&[BACKED_UP], "only a metric shows it, and the keeper finds it in the bucket"),
        (&[MOVES], "the balancer plans afresh"),
        (
            &[SHARDS, CLOSED, LINEAGE, SEATS, VACANCIES, CHECKSUMS],
            "it is made again from the generations' contents",
        ),
        (&[IMPASSES], "a shard that still cannot go on posts it again"),
    ];

    /// A new key fails this until somebody has decided whether a rebuild must bring it back.
    #[test]
    fn every_key_is_copied_or_declared_disposable() {
        let source = include_str!("key.rs").split("#[cfg(test)]").next().unwrap();
        for (name, key) in
            source.lines().filter_map(|line| line.split_once("const ")?.1.split_once(": &str = "))
        {
            let key = key.trim_matches(['"', ';']);
            let is_disposable = DISPOSABLE.iter().any(|(keys, _)| keys.contains(&key));
            assert_ne!(
                crate::copy::is_copied(key),
                is_disposable,
                "{name} must be either copied or disposable"
            );
        }
    }

    #[test]
    fn golden_keys() {
        let mut golden = golden::Golden::new(formats::METADATA, "keys");
        golden.heading("Keys and prefixes");
        // They are taken from this file's text, so that a new one cannot be left out.
        let source = include_str!("key.rs").split("#[cfg(test)]").next().unwrap();
        for (name, key) in
            source.lines().filter_map(|line| line.split_once("const ")?.1.split_once(": &str = "))
        {
            golden.value(name, key.trim_matches(['"', ';']));
        }
        golden.heading("Keys that are made of several parts");
        let key: Key = golden::sample();
        let Key { shard: id, generation, .. } = key;
        golden.value("shard", shard(id));
        golden.value("impasse", impasse(id));
        golden.value("closed", closed(id, generation));
        golden.value("lineage", tenure(id, key.tenure));
        golden.value("seat", seat("storage-0", key));
        golden.value("checksum", checksum(&closed(id, generation)));
        golden.value("vacancy", vacancy(id, generation));
        golden.value("mark", mark(DiskId(1)));
        golden.value("schema", schema("fleet/eu/trucks", 7));
        golden.value("last stripe", usage("fleet/eu", records::usage::STRIPES - 1));
        golden.value("loads", loads_of("broker-0"));
        for make in [
            broker,
            storage,
            presence,
            retention,
            tenant,
            namespace,
            topic,
            partitioned,
            schema_index,
            schema_floor,
            quota,
            notes,
        ] {
            golden.value("named", make("NAME"));
        }
        golden.check();
    }
}
