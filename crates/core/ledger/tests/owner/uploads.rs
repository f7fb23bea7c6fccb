//! An owner's uploads, to a bucket that only notes which ledgers it is given.

use std::time::Duration;

use ledger::archive::{ArchiveReply, ArchiveRequest, Pack};
use ledger::log::Log;
use ledger::owner::ArchiveTuning;
use ledger::{GenerationId, LedgerId, Payload};

use crate::broker::{Broker, Phase};
use crate::cluster::{Cluster, READS, TOPIC};

const OTHER_TOPIC: LedgerId = LedgerId(2);
const FIRST: GenerationId = GenerationId(1);

/// The ledgers of the first generation that the bucket has, and whether it has sealed them.
#[derive(Default)]
struct Bucket {
    ledgers: Vec<LedgerId>,
    is_whole: bool,
}

impl Bucket {
    fn serve(&mut self, cluster: &mut Cluster, seconds: u64) {
        for _ in 0..seconds * 10 {
            let Broker { env, phase: Phase::Serving(log), events, .. } = cluster.broker("old") else {
                panic!()
            };
            for (id, _, request) in std::mem::take(&mut env.archive_requests) {
                log.on_archive(id, self.answer(request), env, events);
            }
            cluster.wait(100);
        }
    }

    fn answer(&mut self, request: ArchiveRequest) -> ArchiveReply {
        match request {
            ArchiveRequest::Check(name, _) if name.key.generation == FIRST && !self.is_whole => {
                ArchiveReply::Incomplete
            }
            ArchiveRequest::Pack(name, _, entries) => {
                let of_first = entries.iter().flatten().filter(|_| name.key.generation == FIRST);
                self.ledgers.extend(of_first.map(|entry| entry.ledger).filter(|ledger| ledger.is_topic()));
                ArchiveReply::Packed(Pack { blocks: Vec::new() })
            }
            ArchiveRequest::Seal(name, ..) => {
                self.is_whole |= name.key.generation == FIRST;
                ArchiveReply::Whole
            }
            ArchiveRequest::Sweep(_) => ArchiveReply::Swept { has_more: false },
            _ => ArchiveReply::Whole,
        }
    }
}

/// Its holders may have deleted that ledger, and then the upload, with every later one, would wait for ever.
#[test]
fn an_upload_stops_asking_for_a_ledger_that_is_trimmed_meanwhile() {
    let (mut cluster, mut bucket) = (Cluster::new(3, &["a", "b", "c"]), Bucket::default());
    let long = Duration::from_secs(3600);
    cluster.tuning.archive = Some(ArchiveTuning {
        period: Duration::from_secs(1),
        generations_on_disk: 8,
        absence: long,
        keep: long,
        pack_bytes: 1 << 20,
        enclosed_bytes: 0,
        ..ArchiveTuning::default()
    });
    cluster.claim("old");
    cluster.log("old").append(OTHER_TOPIC, Payload::new("kept"));
    cluster.append("old", "trimmed");
    bucket.serve(&mut cluster, 5);
    assert_eq!(bucket.ledgers, [TOPIC, OTHER_TOPIC]);

    bucket = Bucket::default();
    cluster.hold_only(READS, "old", &["a", "b", "c"]);
    bucket.serve(&mut cluster, 5);
    assert!(!cluster.held(READS).is_empty());
    cluster.log("old").trim(TOPIC, GenerationId(2));
    bucket.serve(&mut cluster, 3);
    cluster.release("old", &["a", "b", "c"]);
    bucket.serve(&mut cluster, 5);
    assert_eq!((bucket.ledgers, bucket.is_whole), (vec![OTHER_TOPIC], true));
}
