//! The program's allocator: mimalloc, behind a few small blocks that each thread keeps.
//!
//! A lane frees a turn's messages and then allocates as many. Mimalloc would first go through its pages' other free blocks,
//! which have left the cache, and wait for memory at each. Here the block that was freed last is used first. See
//! `journal/lanes-last-microseconds.md`.

#![allow(unsafe_code, reason = "an allocator cannot be written without")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::NonNull;

use mimalloc::MiMalloc;

const WORD_BYTES: usize = size_of::<Link>();
const BLOCK_WORDS_MAX: usize = 128;
/// For each size, so a thread keeps 2 MB at the very most.
const KEPT_BYTES_MAX: usize = 16 << 10;

/// The first word of a kept block leads to the next.
type Link = Option<NonNull<u8>>;

pub struct Allocator;

/// The kept blocks of one size. Mimalloc counts sizes in whole words, and aligns every block to one.
struct Pile {
    top: Cell<Link>,
    bytes: Cell<usize>,
}

struct Piles([Pile; BLOCK_WORDS_MAX + 1]);

thread_local! {
    static PILES: Piles = const { Piles([const { Pile { top: Cell::new(None), bytes: Cell::new(0) } }; _]) };
}

impl Pile {
    #[inline]
    fn take(&self, bytes: usize) -> Link {
        let block = self.top.get()?;
        // SAFETY: `keep` has written that word, and nobody else has had the block since.
        let next = unsafe { block.cast::<Link>().read() };
        if let Some(next) = next {
            ledger::prefetch::prefetch(next.as_ptr());
        }
        self.top.set(next);
        self.bytes.update(|kept| kept - bytes);
        Some(block)
    }

    /// Fails if the pile is full.
    ///
    /// # Safety
    /// `block` is mimalloc's, has this pile's size, and is no longer used.
    #[inline]
    unsafe fn keep(&self, block: *mut u8, bytes: usize) -> Option<()> {
        (self.bytes.get() + bytes <= KEPT_BYTES_MAX).then(|| {
            // SAFETY: a block has at least one aligned word.
            unsafe { block.cast::<Link>().write(self.top.replace(NonNull::new(block))) };
            self.bytes.update(|kept| kept + bytes);
        })
    }
}

impl Drop for Piles {
    fn drop(&mut self) {
        for (words, pile) in self.0.iter().enumerate() {
            while let Some(block) = pile.take(words * WORD_BYTES) {
                // SAFETY: the pile was its only holder.
                unsafe { mimalloc::sys::mi_free(block.as_ptr().cast()) };
            }
        }
    }
}

/// Acts on this thread's pile for a layout, with the size of its blocks. `None` if there is none, or the thread is ending.
#[inline]
fn with_pile<T>(layout: Layout, act: impl FnOnce(&Pile, usize) -> Option<T>) -> Option<T> {
    let words = layout.size().div_ceil(WORD_BYTES);
    if words > BLOCK_WORDS_MAX || layout.align() > WORD_BYTES {
        return None;
    }
    PILES.try_with(|piles| act(&piles.0[words], words * WORD_BYTES)).ok()?
}

// SAFETY: every block is mimalloc's, and one that is used again serves a layout of as many words and no stricter alignment.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        with_pile(layout, Pile::take).map_or_else(|| unsafe { MiMalloc.alloc(layout) }, NonNull::as_ptr)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if with_pile(layout, |pile, bytes| unsafe { pile.keep(block, bytes) }).is_none() {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // Even to leave a block where it is, mimalloc would wait for the record of its page.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        let Some(new) = with_pile(new_layout, Pile::take) else {
            return unsafe { MiMalloc.realloc(block, layout, new_size) };
        };
        unsafe {
            block.copy_to_nonoverlapping(new.as_ptr(), layout.size().min(new_size));
            self.dealloc(block, layout);
        }
        new.as_ptr()
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn the_block_that_was_freed_last_is_used_first() {
        let free = |block: Vec<u8>| black_box(block.as_ptr()).addr();
        assert_eq!(free(vec![1; 777]), free(vec![2; 783]));
    }

    #[test]
    fn blocks_of_all_sizes_stay_apart_as_they_grow_and_pass_between_threads_and_few_are_kept() {
        let mut blocks: Vec<Vec<u8>> = Vec::new();
        for round in 0..4 {
            let churn = move || {
                blocks.retain(|block| block.len() % 3 != round % 3);
                blocks.iter_mut().for_each(|block| block.push(block[0]));
                blocks.extend((0..40_000).map(|index| vec![index as u8; 1 + index % 1100]));
                assert!(blocks.iter().all(|block| block.iter().all(|&byte| byte == block[0])));
                assert!(PILES.with(|piles| piles.0.iter().all(|pile| pile.bytes.get() <= KEPT_BYTES_MAX)));
                blocks
            };
            blocks = std::thread::spawn(churn).join().unwrap();
        }
    }
}
