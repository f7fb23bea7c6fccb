//! Working on a few topics at a time.

use futures_util::TryStreamExt;
use futures_util::stream::FuturesOrdered;

/// How many of a topic's partitions, or of a namespace's topics, one request works on at a time.
pub const AT_ONCE: usize = 16;

/// Does a few at a time, and stops at the first failure. The results are in the items' order.
/// A future takes kilobytes, so none is made before it can run.
pub async fn for_each<I: IntoIterator, T, E, F: Future<Output = Result<T, E>>>(
    items: I,
    mut work: impl FnMut(I::Item) -> F,
) -> Result<Vec<T>, E> {
    let mut running = FuturesOrdered::new();
    let mut results = Vec::new();
    for item in items {
        if running.len() == AT_ONCE {
            results.extend(running.try_next().await?);
        }
        running.push_back(work(item));
    }
    while let Some(result) = running.try_next().await? {
        results.push(result);
    }
    Ok(results)
}
