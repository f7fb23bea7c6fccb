//! The sizes as the state ledger has them. Each commit adds the new entries' sizes, so a successor knows every one.

use super::sizes::{Sizes, Standing};
use super::span::{Detail, Size, Span, Sum};
use crate::api::Weight;
use crate::entries::Offset;
use crate::stored::{BacklogRecord, SavedSizeSpan, SavedSizes};

impl Sizes {
    /// What is new since the last call, if anything is.
    pub fn take_changes(&mut self) -> Option<BacklogRecord> {
        if self.standing == Standing::Unsaved {
            return Some(self.save_all());
        }
        let new = &self.fresh[std::mem::replace(&mut self.fresh_saved, self.fresh.len())..];
        (!new.is_empty()).then(|| BacklogRecord::Added(save_each(new)))
    }

    /// What reads have told since the last call. It goes with the acks, or a successor would have to guess at their gaps.
    pub fn take_learnt(&mut self) -> impl Iterator<Item = BacklogRecord> {
        let spans = if self.standing == Standing::Refined { &mut self.spans[..] } else { &mut [] };
        spans.iter_mut().filter_map(|span| match (std::mem::take(&mut span.is_news), &span.detail) {
            (true, Detail::Each(sizes)) => {
                Some(BacklogRecord::Learnt(span.offsets().start, save_each(sizes)))
            }
            _ => None,
        })
    }

    /// Takes [`BacklogRecord::Learnt`].
    pub fn load_learnt(&mut self, start: Offset, saved: &SavedSizes) {
        let sizes: Vec<_> = load_each(saved).collect();
        let read = start..start.saturating_add(sizes.len() as u64);
        self.refine(&read, |offset| sizes.get((offset - start) as usize).copied(), false);
    }

    /// Everything, for a snapshot.
    pub fn save_all(&mut self) -> BacklogRecord {
        (self.standing, self.fresh_saved) = (Standing::Saved, self.fresh.len());
        let counts = |Weight { entries, messages, bytes }| [entries, messages, bytes];
        let spans = self.spans.iter().map(|span| match &span.detail {
            Detail::Each(sizes) => SavedSizeSpan::Each(save_each(sizes)),
            Detail::Summed(Sum { total, error, gaps, .. }) => SavedSizeSpan::Summed {
                total: counts(*total),
                error: *error,
                gaps: gaps.as_deref().copied().map(counts),
            },
        });
        let fresh = (!self.fresh.is_empty()).then(|| SavedSizeSpan::Each(save_each(&self.fresh)));
        BacklogRecord::Sizes(self.start(), spans.chain(fresh).collect())
    }

    /// Takes [`BacklogRecord::Added`].
    pub fn load_added(&mut self, saved: &SavedSizes) {
        self.fresh.extend(load_each(saved));
        self.fresh_saved = self.fresh.len();
    }

    /// Takes [`BacklogRecord::Sizes`]. `None` if no owner can have written that.
    pub fn load(mut end: Offset, saved: &[SavedSizeSpan]) -> Option<Self> {
        let weight = |[entries, messages, bytes]: [u64; 3]| Weight { entries, messages, bytes };
        let mut spans = Vec::with_capacity(saved.len());
        for span in saved {
            let (entries, detail) = match *span {
                SavedSizeSpan::Each(ref sizes) => {
                    (sizes.bytes.len() as u64, Detail::Each(load_each(sizes).collect()))
                }
                SavedSizeSpan::Summed { total, error, gaps } => {
                    let gaps = gaps.map(|gaps| weight(gaps).into());
                    let total = weight(total);
                    let miscount = miscount_within(total, error);
                    (total.entries, Detail::Summed(Sum::unseen(total, error, miscount, gaps)))
                }
            };
            end = end.checked_add(entries).filter(|_| entries > 0)?;
            spans.push(Span::new(end, detail));
        }
        (end < Offset::MAX / 2).then(|| Self { spans, fresh_from: end, ..Self::default() })
    }
}

/// The most messages that a saved `error` can stand for.
fn miscount_within(total: Weight, error: u64) -> u64 {
    if total.messages == total.entries {
        return 0;
    }
    error.div_ceil((total.bytes / total.messages.max(1)).max(1)).min(total.messages)
}

fn save_each(sizes: &[Size]) -> SavedSizes {
    let batches = if sizes.iter().all(|size| size.messages == 1) { &[] } else { sizes };
    SavedSizes {
        bytes: sizes.iter().map(|size| size.bytes).collect(),
        messages: batches.iter().map(|size| size.messages).collect(),
    }
}

fn load_each(SavedSizes { bytes, messages }: &SavedSizes) -> impl Iterator<Item = Size> {
    let messages = messages.iter().copied().chain(std::iter::repeat(1));
    bytes.iter().zip(messages).map(|(&bytes, messages)| Size { messages, bytes })
}
