//! One row of a table.

use message::Body;

use crate::entries::{CachedEntry, Offset, Summary, metadata_of};
use crate::stored::{RowForm, RowHead};

/// What survives of one entry.
#[derive(Debug)]
pub struct Row {
    pub offset: Offset,
    pub form: RowForm,
    pub body: Body,
}

impl Row {
    /// The row that begins so many bytes into a block's rows, and where the next begins. `None` after the last.
    pub fn read(block: &Body, at: usize) -> Option<(Self, usize)> {
        let rows = block.payload().expect("a block that is intact is as a pass has made it");
        let unread = rows.get(at..).filter(|unread| !unread.is_empty())?;
        let (RowHead { offset, form, bytes }, rest) = postcard::take_from_bytes(unread)
            .expect("a new form of row comes with a new record of its table");
        let (bytes, rest) = rest.split_at(bytes as usize);
        Some((Self { offset, form, body: Body::new(block.bytes.slice_ref(bytes)) }, rows.len() - rest.len()))
    }

    pub fn write(self, rows: &mut Vec<u8>) {
        let head = RowHead { offset: self.offset, form: self.form, bytes: self.body.bytes.len() as u32 };
        *rows = postcard::to_extend(&head, std::mem::take(rows)).expect("writing to memory cannot fail");
        rows.extend_from_slice(&self.body.bytes);
    }

    /// The indexes of the messages that survive, unless all do.
    pub fn survivors(&self) -> Option<&[u32]> {
        match &self.form {
            RowForm::Masked(indexes) | RowForm::Thinned(indexes) => Some(indexes),
            RowForm::Whole | RowForm::EarlyChunk { .. } => None,
        }
    }

    /// Whether its [entry](Self::entry) has messages that its consumer must not see.
    pub fn hides_messages(&self) -> bool {
        match &self.form {
            RowForm::Masked(_) => true,
            RowForm::Thinned(indexes) => indexes.last().is_some_and(|&last| last as usize >= indexes.len()),
            RowForm::Whole | RowForm::EarlyChunk { .. } => false,
        }
    }

    /// A bit for each message that survives, unless all do.
    pub fn survivor_bits(&self) -> Option<Vec<i64>> {
        let indexes = self.survivors()?;
        let mut bits = vec![0; *indexes.last()? as usize / 64 + 1];
        for index in indexes {
            bits[*index as usize / 64] |= 1 << (index % 64);
        }
        Some(bits)
    }

    /// What a consumer is sent.
    pub fn entry(&self) -> CachedEntry {
        let body = match &self.form {
            RowForm::Thinned(indexes) => self.body.with_placeholders(indexes).expect("a pass has thinned it"),
            RowForm::Whole | RowForm::Masked(_) | RowForm::EarlyChunk { .. } => self.body.clone(),
        };
        let summary = Summary::of(&metadata_of(&body));
        CachedEntry { body, summary }
    }
}
