//! Merging archived generations. No entry moves: the volume is only its pages, and a list of what it stands for.

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::archive::{Name, Order};
use ledger::volume::page;
use ledger::{ClosedGeneration, Entry, LedgerId};

use crate::archive::Archive;
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::head::Head;
use crate::names;
use crate::places::PAGES_AT_ONCE;

/// A pack of pages ends at this many blocks.
const PACK_BLOCKS: usize = 64;

impl<B: Bucket> Archive<B> {
    /// Returns whether the draft's index is now whole.
    pub(crate) async fn merge(&self, name: Name, draft: &ClosedGeneration, sources: &[Name]) -> Result<bool> {
        let mut originals = Vec::new();
        for &source in sources {
            if source.is_index {
                originals.extend_from_slice(&self.cached_head(source).await?.originals);
            } else {
                originals.push(source);
            }
        }
        let index = draft.ledgers.get(LedgerId::INDEX).unwrap();
        let (mut packs, mut pages, mut bytes) = (Vec::new(), Vec::new(), 0);
        let page = |id: u64| async move {
            let (ledger, mut theirs) = (LedgerId(id as u32), Vec::new());
            for (source, &name) in draft.sources().iter().zip(sources) {
                let has_page = source.is_volume() && source.ledgers.contains(ledger);
                theirs.push(if has_page { Some(self.page(name, ledger).await?) } else { None });
            }
            let payload = page::merge(draft, ledger, |place| theirs[place].as_ref());
            Ok::<_, Error>((id, payload.ok_or_else(|| Error::Lacks(names::head(name), LedgerId::INDEX, id))?))
        };
        let mut merged = stream::iter(0..index.entries).map(page).buffered(PAGES_AT_ONCE);
        while let Some((id, payload)) = merged.try_next().await? {
            bytes += payload.bytes.len();
            pages.push(Entry { ledger: LedgerId::INDEX, id, payload });
            if bytes >= PACK_BLOCKS * self.settings.block_bytes || id + 1 == index.entries {
                packs.push(self.write_pack(name, Order::Ledgers, vec![std::mem::take(&mut pages)]).await?);
                bytes = 0;
            }
        }
        let record =
            ClosedGeneration { ledgers: [(LedgerId::INDEX, index)].into(), volume: None, ..draft.clone() };
        self.seal(&Head { name, record, packs, originals }).await
    }
}
