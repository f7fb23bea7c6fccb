//! What a subscription knows of the seek that is under way, and of who made the last one.

use super::search::{Asker, Search};
use crate::api::Address;
use crate::stored::ReaderKey;

#[derive(Debug, Default)]
pub struct Seek {
    /// Nothing is delivered while there is one.
    search: Option<Box<Search>>,
    absent_seeker: Option<AbsentSeeker>,
    /// The only consumer that there was at the last seek, which sent that consumer away, unless any has attached since.
    lone_seeker: Option<Box<Address>>,
    /// Whether anybody has moved the subscription since this broker took it over.
    was_moved: bool,
}

/// A reader that is seeking without being attached.
#[derive(Clone, Copy, Debug)]
pub struct AbsentSeeker {
    pub place: ReaderKey,
    /// Whether it will name the id that it has sought to.
    pub will_name_it: bool,
}

impl Seek {
    #[inline]
    pub fn is_under_way(&self) -> bool {
        self.search.is_some()
    }

    /// Whether an operator's skip is counting the rows of the subscription's table.
    pub fn is_counting_rows(&self) -> bool {
        self.search.as_ref().is_some_and(|search| search.rows.is_some())
    }

    /// Who waits for it. Nobody does for a reader that starts in the past.
    pub fn asker(&self) -> Option<Asker> {
        self.search.as_ref()?.asker
    }

    pub fn begin(&mut self, search: Box<Search>) {
        self.search = Some(search);
    }

    #[inline]
    pub(super) fn search(&mut self) -> Option<&mut Search> {
        self.search.as_deref_mut()
    }

    pub fn end(&mut self) -> Option<Box<Search>> {
        self.search.take()
    }

    pub fn absent_seeker(&self) -> Option<AbsentSeeker> {
        self.absent_seeker
    }

    /// Returns the last.
    pub fn replace_absent_seeker(&mut self, seeker: Option<AbsentSeeker>) -> Option<AbsentSeeker> {
        std::mem::replace(&mut self.absent_seeker, seeker)
    }

    pub fn note_move(&mut self) {
        self.was_moved = true;
    }

    /// Whether a seek that another broker passes on may be older than one which has succeeded here.
    pub fn may_have_overtaken_relays(&self) -> bool {
        self.was_moved
    }

    pub fn set_lone_seeker(&mut self, seeker: Option<Address>) {
        self.lone_seeker = seeker.map(Box::new);
    }

    pub fn is_lone_seeker(&self, address: Address) -> bool {
        self.lone_seeker.as_deref() == Some(&address)
    }
}
