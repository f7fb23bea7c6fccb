//! Whether a write is still wanted. It is asked just before each, since a change may have queued for any time.

use std::sync::Arc;

use crate::Error;

/// By default, work is never abandoned.
#[derive(Clone, Default)]
pub struct Wanted(Option<Arc<dyn Fn() -> bool + Send + Sync>>);

impl Wanted {
    pub fn until(is_abandoned: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(is_abandoned)))
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.0.as_ref().is_some_and(|is_abandoned| is_abandoned()) {
            return Err(Error::Unknown("not in time, so the request may be out of date; try again".into()));
        }
        Ok(())
    }
}
