//! What a subscription has while it reads compacted.

use super::walk::Walk;
use crate::api::MessageId;
use crate::entries::Offset;
use crate::stored::View;

#[derive(Debug)]
pub struct Reading {
    pub view: View,
    /// Whether this owner has chosen that view, and knows that nothing has been sent under it.
    pub is_untouched: bool,
    /// The last message that its consumer has been told of. A newer table may lack that.
    pub promised: Option<MessageId>,
    /// Whether it is a reader's, which takes messages in order and says itself where it goes on. Any ack then stands for
    /// the rows before it too, and the cursor need not know what a table leaves out.
    pub is_in_order: bool,
    pub walk: Walk,
    /// The offset of the message whose first chunks have been sent, and the uuid of that delivery if it has its own.
    pub under_way: Option<(Offset, Option<String>)>,
}

impl Reading {
    pub fn new(view: View) -> Self {
        Self {
            view,
            is_untouched: false,
            promised: None,
            is_in_order: false,
            walk: Walk::default(),
            under_way: None,
        }
    }

    /// Whether the entry at `next` comes from the log.
    #[inline]
    pub fn is_in_log(&self, next: Offset) -> bool {
        self.view != View::Undecided && next >= self.view.horizon()
    }

    /// Forgets where it is in its table.
    pub fn restart(&mut self) {
        self.walk.restart();
        self.under_way = None;
    }
}
