//! The bound on the work of one comparison of schemas, which a client chooses.

const STEPS_MAX: usize = 200_000;
/// Looking up this many symbols, or reading this many times 64 bytes, counts as one step.
const LOOKUPS_PER_STEP: usize = 4;

#[derive(Default)]
pub struct Steps(usize);

impl Steps {
    /// Counts a step with so many lookups. Call it before the work is done.
    pub fn spend(&mut self, lookups: usize) -> Result<(), String> {
        self.0 += 1 + lookups / LOOKUPS_PER_STEP;
        if self.0 > STEPS_MAX { Err("it is too intricate to compare".into()) } else { Ok(()) }
    }
}
