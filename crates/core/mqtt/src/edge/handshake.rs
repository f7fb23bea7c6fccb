//! Judging a `CONNECT`, and answering it.

use std::sync::Arc;
use std::time::Duration;

use lane::{ClientId, Tuning};
use ledger::Time;
use mqtt_proto::QosPid;
use mqtt_proto::v5::{
    Connack, ConnackProperties, Connect, ConnectReasonCode as Code, LastWill, Publish, PublishProperties,
};
use security::{Examined, Pass, Right, TokenKeys};
use topics::devices::{Edge, Terms, Will};

use super::link::Identity;
use super::links::Links;
use super::publishing::{ALIASES_MAX, Publishing, RECEIVE_MAX};
use super::socket::{Cx, Refusal, Socket};
use crate::home::TOPICS_MAX;
use crate::names::{NAME_BYTES_MAX, namespace_of, session_name};
use crate::packets::{PACKET_BYTES_MAX, Version};

/// About what a connection takes in its lane, beside its links and its messages.
const CONNECTION_BYTES: usize = 768;

/// What all of a lane's connections are held to.
#[derive(Clone, Copy)]
pub struct Limits {
    message_bytes_max: usize,
    places: usize,
}

impl Limits {
    pub fn of(tuning: &Tuning) -> Self {
        Self {
            message_bytes_max: tuning.message_bytes_max,
            places: TOPICS_MAX.min(tuning.session_topics_max.into()),
        }
    }
}

/// A connection that is to be given its session.
pub struct Applicant {
    pub links: Links,
    pub publishing: Publishing,
    pub application: Application,
}

/// What is kept of a `CONNECT` until it is answered.
pub struct Application {
    pub is_clean: bool,
    pub terms: Terms,
    /// The client ID, if the broker has made it up.
    assigned_id: Option<Arc<str>>,
    message_bytes_max: usize,
    pub age: Age,
    /// What its home has last given it, and how old it was then.
    pub ticket: Option<(u64, Duration)>,
}

/// For how long a connection had been open at some time of the driver's.
#[derive(Clone, Copy)]
pub struct Age(pub Duration, pub Time);

impl Age {
    pub fn at(self, driver_time: Time) -> Duration {
        self.0 + (driver_time - self.1)
    }
}

pub fn socket_for(client: ClientId, version: Version, connect: &Connect) -> Socket {
    let mut socket = Socket::new(client, version);
    if let Some(size @ 1..) = connect.properties.max_packet_size {
        socket.packet_bytes_max = size as usize;
    }
    socket.wants_reasons = connect.properties.request_problem_info != Some(false);
    socket
}

/// A client ID that no other connection has.
pub fn id_for(Edge(lane, number): Edge) -> String {
    format!("auto-{}-{}-{number:x}", lane.broker, lane.lane)
}

/// The password is the token.
pub fn authenticate(
    client: ClientId,
    connect: &Connect,
    (keys, examined): (&TokenKeys, Option<Examined>),
    cx: &mut Cx,
) -> Result<Pass, Refusal> {
    let token = connect.password.as_deref().unwrap_or_default();
    let pass = keys.verify_again(token, examined, cx.lane.now().wall).map_err(|error| {
        cx.driver.report_bad_token(client, security::claimed_subject(token).as_deref(), error);
        let code = if error.may_pass() { Code::ServerUnavailable } else { Code::BadUserNameOrPassword };
        Refusal::at_connect(code, error.to_string())
    })?;
    cx.driver
        .admit_subject(client, &pass.subject)
        .map_err(|reason| Refusal::at_connect(Code::QuotaExceeded, reason))?;
    Ok(pass)
}

impl Applicant {
    pub fn new(
        socket: Socket,
        connect: Connect,
        pass: Option<Pass>,
        age: Age,
        Limits { message_bytes_max, places }: Limits,
        cx: &mut Cx,
    ) -> Result<Self, Refusal> {
        let Connect { clean_start: is_clean, keep_alive, properties, client_id, last_will, username, .. } =
            connect;
        if properties.auth_method.is_some() {
            return Err(Refusal::at_connect(
                Code::BadAuthMethod,
                "give a token as the password, and name no method",
            ));
        }
        if properties.receive_max == Some(0) || properties.max_packet_size == Some(0) {
            return Err(Refusal::breach(
                "neither the Receive Maximum nor the Maximum Packet Size may be zero",
            ));
        }
        let namespace = namespace_of(username.as_deref())
            .map_err(|reason| Refusal::at_connect(Code::BadUserNameOrPassword, reason))?;
        let edge = Edge(cx.lane.id(), socket.client.0);
        let assigned_id: Option<Arc<str>> = client_id.is_empty().then(|| id_for(edge).into());
        let name = session_name(
            pass.as_ref().map(|pass| &*pass.subject),
            assigned_id.as_ref().unwrap_or(&client_id),
        );
        if name.len() > NAME_BYTES_MAX || (client_id.is_empty() && !is_clean && socket.version == Version::V3)
        {
            let reason =
                "a session that is kept needs a client ID, and none may have about 1,000 bytes or more";
            return Err(Refusal::at_connect(Code::ClientIdentifierNotValid, reason));
        }
        // It would not know the namespace's levels, or might date messages wrongly, and another broker may serve the device better.
        if !cx.lane.has_followed() || !cx.lane.has_time() {
            return Err(Refusal::at_connect(Code::ServerUnavailable, "this broker is starting; try again"));
        }
        let [fixed, elastic] = cx.lane.device_accounts(namespace);
        if fixed.is_overdrawn() {
            let reason = format!("{namespace} has used up its share of this broker's memory");
            return Err(Refusal::at_connect(Code::QuotaExceeded, reason));
        }
        let (kept, levels) = (fixed.charge(CONNECTION_BYTES + name.len()), cx.lane.device_levels(namespace));
        let session = topics::devices::SessionName { namespace: namespace.into(), name };
        let is_kept = properties.session_expiry_interval > Some(0);
        let me = Identity {
            edge,
            address: edge,
            author: session.name.clone(),
            session,
            birth: 0,
            epoch: 0,
            levels,
            is_kept,
            receive_max: properties.receive_max.unwrap_or(u16::MAX),
            doubted_home: None,
        };
        let links =
            Links { socket, me, pass: pass.map(Box::new), all: Default::default(), places, uses: 0, kept };
        links.check_namespace(cx)?;
        let publishing = Publishing::new(message_bytes_max, elastic.charge(0));
        let terms = Terms {
            keep_alive_seconds: keep_alive,
            expiry_seconds: properties.session_expiry_interval.unwrap_or(0),
            levels,
            will: last_will.map(|will| will_of(will, &links, &publishing, cx)).transpose()?,
        };
        let application = Application { is_clean, terms, assigned_id, message_bytes_max, age, ticket: None };
        Ok(Self { links, publishing, application })
    }
}

fn will_of(
    will: LastWill,
    links: &Links,
    publishing: &Publishing,
    cx: &mut Cx,
) -> Result<Box<Will>, Refusal> {
    let LastWill { qos, retain, topic_name, payload, properties: given } = will;
    let properties = PublishProperties {
        payload_is_utf8: given.payload_is_utf8,
        message_expiry_interval: given.message_expiry_interval,
        response_topic: given.response_topic,
        correlation_data: given.correlation_data,
        user_properties: given.user_properties,
        content_type: given.content_type,
        ..PublishProperties::default()
    };
    let publish = Publish { dup: false, retain, qos_pid: QosPid::Level0, topic_name, payload, properties };
    let mut publication = publishing.prepare(&publish, &links.me.session.name, cx)?;
    publication.level = qos as u8;
    let topic = links.allowed_topic(&publish.topic_name, Right::Produce, cx)?;
    Ok(Box::new(Will { topic, publication, delay_seconds: given.delay_interval.unwrap_or(0) }))
}

impl Application {
    pub fn connack(&self, session_present: bool) -> Connack {
        let properties = ConnackProperties {
            receive_max: Some(RECEIVE_MAX),
            max_packet_size: Some(self.message_bytes_max.min(PACKET_BYTES_MAX) as u32),
            topic_alias_max: Some(ALIASES_MAX),
            assigned_client_id: self.assigned_id.clone(),
            ..ConnackProperties::default()
        };
        Connack { session_present, reason_code: Code::Success, properties }
    }
}
