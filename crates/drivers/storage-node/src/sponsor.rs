//! Where this node hears [petitions](control::mandate). Only those of a far rack get any.

use std::sync::{Mutex, OnceLock};

use control::mandate::Sponsor;
use ledger::ClusterId;
use transport::Clock;
use transport::status::axum::http::StatusCode;

pub struct Office {
    cluster: OnceLock<ClusterId>,
    sponsor: Mutex<Sponsor>,
    clock: Clock,
}

impl Office {
    pub fn new() -> Self {
        Self { cluster: OnceLock::new(), sponsor: Mutex::default(), clock: Clock::start() }
    }

    pub fn belongs_to(&self, cluster: ClusterId) {
        self.cluster.get_or_init(|| cluster);
    }

    pub fn hear(&self, body: String, name: &str, serves: bool) -> Result<String, (StatusCode, String)> {
        let petition =
            transport::json::decode(body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        let mut sponsor = self.sponsor.lock().expect("a panic ends the process");
        let standing = self
            .cluster
            .get()
            .and_then(|&own| sponsor.hear(petition, (name, own), serves, self.clock.time()));
        let refusal = || (StatusCode::CONFLICT, format!("{name} does not stand for that cluster"));
        standing.map(|standing| transport::json::encode(&standing)).ok_or_else(refusal)
    }
}

#[cfg(test)]
mod tests {
    use control::mandate::{Petition, Standing};
    use transport::json::{decode, encode};

    #[test]
    fn golden_mandate() {
        let mut golden = golden::Golden::new(formats::NODE_API, "mandate");
        golden.heading("A petition to a node of the far rack");
        golden.json::<Petition>(encode, |json| decode(json).unwrap());
        golden.heading("Its answer");
        golden.json::<Standing>(encode, |json| decode(json).unwrap());
        golden.check();
    }
}
