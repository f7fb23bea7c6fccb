//! Addressing the notes between edges, homes and topics' owners.

use lane::Lane;
use ledger::ShardId;
use records::TopicName;
use topics::devices::{
    Addressee, DeviceNote, Edge, EdgeNews, HomeAsk, LaneId, Sender, SessionName, TopicAsk, TopicNews,
};
use topics::transactions::Letter;

/// The topic that stands for a session's home.
pub fn home_of(session: &SessionName) -> TopicName {
    TopicName::of_home(message::key_hash(session.name.as_bytes()) % records::HOMES)
}

pub fn to_home(lane: &Lane, session: &SessionName, ask: HomeAsk) -> Letter {
    let shard = lane.shard_of(&home_of(session));
    Letter::Device(Addressee::Shard(shard), Box::new(DeviceNote::ToHome(session.clone(), ask)))
}

pub fn to_topic(shard: ShardId, topic: &TopicName, sender: Sender, ask: TopicAsk) -> Letter {
    Letter::Device(Addressee::Shard(shard), Box::new(DeviceNote::ToTopic(topic.clone(), sender, ask)))
}

pub fn to_edge(edge: Edge, news: EdgeNews) -> Letter {
    Letter::Device(Addressee::Lane(edge.0), Box::new(DeviceNote::ToEdge(edge, news)))
}

/// Who has asked a topic something, and where that one is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Asker(Sender, Addressee);

impl Asker {
    pub fn new(sender: Sender, lane: &Lane) -> Self {
        let addressee = match &sender {
            Sender::Edge(Edge(lane, _), _) | Sender::Link(Edge(lane, _), _) => Addressee::Lane(*lane),
            Sender::Home(session, _) => Addressee::Shard(lane.shard_of(&home_of(session))),
        };
        Self(sender, addressee)
    }

    pub fn is_home(&self) -> bool {
        matches!(self.0, Sender::Home(..))
    }

    pub fn edge_lane(&self) -> Option<LaneId> {
        if let Addressee::Lane(lane) = self.1 { Some(lane) } else { None }
    }

    pub fn sender(&self) -> Sender {
        self.0.clone()
    }

    /// The letter that gives it a topic's answer.
    pub fn answer(&self, topic: &TopicName, news: TopicNews) -> Letter {
        let note = match &self.0 {
            Sender::Edge(edge, index) => DeviceNote::ToEdge(*edge, EdgeNews::FromTopic(*index, news)),
            Sender::Link(edge, number) => DeviceNote::ToEdge(*edge, EdgeNews::ToLink(*number, news)),
            Sender::Home(session, number) => {
                DeviceNote::ToHome(session.clone(), HomeAsk::FromTopic(topic.clone(), *number, news))
            }
        };
        Letter::Device(self.1, Box::new(note))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored sessions would be lost otherwise.
    #[test]
    fn a_session_s_home_never_changes() {
        let session = SessionName { namespace: "public/default".into(), name: "mqtt:truck".into() };
        assert_eq!(home_of(&session).as_str(), "persistent://pulsar/system/mqtt_sessions-partition-15");
    }
}
