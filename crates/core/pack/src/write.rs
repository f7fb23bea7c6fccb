//! Writing a generation. A head is written only after its packs, and believed only once it has been read back.

use ledger::archive::{Name, Order, Pack};
use ledger::{ClosedGeneration, Entry};
use probe::Bug;

use crate::archive::Archive;
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::head::Head;
use crate::verify::{Depth, unless_damaged};
use crate::{block, names};

impl<B: Bucket> Archive<B> {
    pub(crate) async fn write_pack(
        &self,
        name: Name,
        order: Order,
        entries: Vec<Vec<Entry>>,
    ) -> Result<Pack> {
        let (pack, bytes) = block::pack(&entries, order, self.settings.block_bytes);
        drop(entries);
        let written = self.bucket.put(&names::pack(name, &pack), bytes.into()).await;
        if !probe::planted(Bug::HeadBeforePacks) {
            written?;
        }
        Ok(pack)
    }

    /// Writes a small generation in one pack, unless the bucket has it. Fails if the entries are not all of the record's.
    pub async fn write_whole(
        &self,
        name: Name,
        record: &ClosedGeneration,
        entries: Vec<Entry>,
    ) -> Result<()> {
        self.write_head(name, record, vec![self.write_part(name, entries).await?]).await
    }

    /// Writes one of the packs for [`Self::write_head`].
    pub async fn write_part(&self, name: Name, entries: Vec<Entry>) -> Result<Pack> {
        self.write_pack(name, Order::Ledgers, vec![entries]).await
    }

    /// Makes a generation of these packs, unless the bucket has it. Fails if they lack any of the record's entries.
    pub async fn write_head(&self, name: Name, record: &ClosedGeneration, packs: Vec<Pack>) -> Result<()> {
        let is_whole =
            self.seal(&Head { name, record: record.clone(), packs, originals: Vec::new() }).await?;
        is_whole.then_some(()).ok_or_else(|| Error::Damaged(names::head(name)))
    }

    /// Returns whether the generation is now whole. Of rival uploaders the first wins, unless its head is not.
    pub(crate) async fn seal(&self, head: &Head) -> Result<bool> {
        let object = names::head(head.name);
        if !self.bucket.create(&object, head.encode().into()).await? {
            probe::reached("archive: a head is there already");
            match self.head(head.name).await {
                Ok(rival) if may_stay(self.covers(&rival, &head.record).await)? => return Ok(true),
                Ok(rival) => self.bucket.put(&object, head.replacing(rival).encode().into()).await?,
                Err(Error::Damaged(_)) => self.bucket.put(&object, head.encode().into()).await?,
                Err(error) => return Err(error),
            }
        }
        self.is_whole(head.name, &head.record).await
    }

    /// Whether a head lists every entry of the record, and each of its packs is there. An upload is checked by the
    /// packs' sizes. Every byte is read of a record that is archived already, and of an index, because the disks or the
    /// sources' records are about to be given up for them.
    pub async fn is_whole(&self, name: Name, record: &ClosedGeneration) -> Result<bool> {
        match self.head(name).await {
            Err(Error::Missing(_) | Error::Damaged(_)) => Ok(false),
            found => self.covers(&found?, record).await,
        }
    }

    /// The same for a generation that could be uploaded again.
    pub(crate) async fn needs_no_upload(&self, name: Name, record: &ClosedGeneration) -> Result<bool> {
        match unless_damaged(self.head(name).await)? {
            Ok(head) => may_stay(self.covers(&head, record).await),
            Err(_) => Ok(false),
        }
    }

    async fn covers(&self, head: &Head, record: &ClosedGeneration) -> Result<bool> {
        let depth = if record.archived.is_some() || head.name.is_index { Depth::Bytes } else { Depth::Sizes };
        let has_packs = unless_damaged(self.check_packs(head, record, depth).await)?.is_ok()
            || probe::planted(Bug::HeadBeforePacks);
        Ok(has_packs && head.first_gap(record).is_none())
    }
}

/// A store that checks its own bytes fails the request for a damaged pack, and it does no harm to write a sound one again.
/// Not so with a head, since a new one would lack the ledgers that have been trimmed.
fn may_stay(covers: Result<bool>) -> Result<bool> {
    match covers {
        Err(Error::Bucket(_)) => Ok(false),
        covers => covers,
    }
}
