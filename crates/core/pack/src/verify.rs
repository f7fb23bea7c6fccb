//! Reading all that the bucket has of a generation, for an operator. The cache is left out of it.

use ledger::archive::Name;

use crate::archive::Archive;
use crate::block::Unpacked;
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::names;

impl<B: Bucket> Archive<B> {
    /// Fails at the first object that is missing or damaged, among its own and those that it stands for.
    pub async fn verify(&self, name: Name) -> Result<()> {
        let mut unread = vec![name];
        while let Some(name) = unread.pop() {
            let head = self.head(name).await?;
            for pack in &head.packs {
                let object = names::pack(name, pack);
                let Some(bytes) = self.bucket.get(&object).await? else { return Err(Error::Missing(object)) };
                for block in &pack.blocks {
                    let packed = bytes.get(block.place.start as usize..block.place.end as usize);
                    if packed.and_then(|packed| Unpacked::new(block, packed)).is_none() {
                        return Err(Error::Damaged(object));
                    }
                }
            }
            unread.extend(head.originals);
        }
        Ok(())
    }
}
