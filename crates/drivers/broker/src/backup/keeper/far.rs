//! The keeper's [far points](backup::FarPoints), which fill the time between its others.

use std::ops::Range;
use std::time::{Duration, Instant};

use backup::{Point, Spoilt};
use futures_util::future::join_all;
use ledger::{Level, WallTime};
use tokio::time::{sleep, sleep_until};

use super::{Books, Keeper, Lines, Miss, Reach};
use crate::backup::calls::FarCall;

/// The loss is this, and the time that it takes to write a point.
const FAR_INTERVAL: Duration = Duration::from_secs(1);
/// A rack that lags by more than this is asked about a later beat instead. It never counts as far while it does.
const FAR_PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

impl Keeper {
    /// Whether far points are to be written. One needs a published point, which keeps the archive from expiring.
    pub(super) async fn writes_far_points(&self, books: &Books<'_>) -> bool {
        self.station.far.is_some()
            && books.publisher.newest().is_some()
            && metadata::in_force::level(&self.etcd).await.is_ok_and(|level| level >= Level::TWO)
    }

    /// Fills the time between two points of the usual kind, which meet the same troubles, and report them.
    pub(super) async fn pass_time(&self, books: &mut Books<'_>, between: Range<Instant>, writes_far: bool) {
        let mut turn = between.start + FAR_INTERVAL;
        while turn < between.end {
            sleep_until(turn.into()).await;
            turn = Instant::now() + FAR_INTERVAL;
            // Clients wait for a hand-over, so its beats follow each other closely.
            if self.station.state().seal.is_some() {
                return;
            }
            match if writes_far { self.make_far_point(books).await } else { Ok(()) } {
                Err(Miss::Spoilt(Spoilt::SeriesOver)) => return,
                Err(Miss::Spoilt(_)) => turn = Instant::now() + FAR_INTERVAL / 4,
                Ok(()) | Err(_) => {}
            }
        }
        sleep_until(between.end.into()).await;
    }

    async fn make_far_point(&self, books: &mut Books<'_>) -> Result<(), Miss> {
        books.series.write_pieces(&self.bucket).await?;
        let (point, cut_at, mut lines) = self.cut_point(books, Reach::Owners).await?;
        self.write_if_far(books, &point, cut_at, &mut lines).await
    }

    pub(super) async fn write_if_far(
        &self,
        books: &mut Books<'_>,
        point: &Point,
        cut_at: WallTime,
        lines: &mut Lines,
    ) -> Result<(), Miss> {
        let Some(far) = &self.station.far else { return Ok(()) };
        let (written, is_far) =
            tokio::join!(books.series.finish_pieces(&self.bucket), await_far(point, lines));
        written?;
        if is_far {
            books.far.write(&self.bucket, point, &far.nodes()).await?;
            self.station.note_far_point(cut_at);
            ask_all(lines, FarCall::Written(cut_at)).await;
            books.far.prune(&self.bucket).await?;
        }
        Ok(())
    }
}

async fn await_far(point: &Point, lines: &mut Lines) -> bool {
    let began = Instant::now();
    while !point.is_far(&ask_all(lines, FarCall::Lacking(lines.beat)).await) {
        if began.elapsed() >= FAR_PATIENCE {
            return false;
        }
        sleep(POLL.max(began.elapsed() / 4)).await;
    }
    true
}

async fn ask_all(lines: &mut Lines, call: FarCall) -> Vec<(ledger::ShardId, ledger::GenerationId)> {
    let calls = lines.open.values_mut().map(|line| line.ask_far(call));
    join_all(calls).await.into_iter().flatten().flatten().collect()
}
