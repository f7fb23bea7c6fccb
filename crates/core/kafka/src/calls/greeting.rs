//! The calls that may come before a login: ApiVersions, SaslHandshake and SaslAuthenticate.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, ApiVersionsResponse, SaslAuthenticateRequest, SaslAuthenticateResponse,
    SaslHandshakeRequest, SaslHandshakeResponse,
};
use security::TokenKeys;

use crate::call::Reply;
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::{Frame, OFFERED};
use crate::login::{Login, MECHANISMS};
use crate::names::text;

fn farewell(fault: Fault) -> String {
    format!("its login has failed with the code {}. {}", fault.code(), fault.reason())
}

/// Takes the token that follows version 0 of SaslHandshake. The answer is an empty frame, or else the connection's end.
pub fn take_bare_token(
    frame: &Frame,
    login: &mut Login,
    keys: Option<&TokenKeys>,
    cx: &mut Cx,
) -> Result<Reply, String> {
    login.awaits_bare_token = false;
    login.authenticate(frame.bare(), keys, cx).map(|_| vec![0; 4].into()).map_err(farewell)
}

/// The error says why the connection must be closed at once.
pub fn greet(
    key: ApiKey,
    frame: &Frame,
    login: &mut Login,
    keys: Option<&TokenKeys>,
    cx: &mut Cx,
) -> Result<Reply, String> {
    let head = frame.head();
    match key {
        ApiKey::SaslHandshake => {
            let request: SaslHandshakeRequest = frame.decode()?;
            let outcome = login.choose(&request.mechanism);
            login.awaits_bare_token = head.version == 0;
            let answer = SaslHandshakeResponse::default()
                .with_error_code(code_of(&outcome))
                .with_mechanisms(MECHANISMS.map(text).into());
            Ok(Reply { frame: head.answer(&answer), farewell: outcome.err().map(farewell) })
        }
        ApiKey::SaslAuthenticate => {
            let request: SaslAuthenticateRequest = frame.decode()?;
            let outcome = login.authenticate(&request.auth_bytes, keys, cx);
            let answer = SaslAuthenticateResponse::default()
                .with_error_code(code_of(&outcome))
                .with_error_message(outcome.as_ref().err().and_then(Fault::message))
                .with_session_lifetime_ms(*outcome.as_ref().unwrap_or(&0));
            Ok(Reply { frame: head.answer(&answer), farewell: outcome.err().map(farewell) })
        }
        _ => {
            let offered = OFFERED.iter().map(|&(key, first, last)| {
                ApiVersion::default().with_api_key(key as i16).with_min_version(first).with_max_version(last)
            });
            let answer = ApiVersionsResponse::default().with_api_keys(offered.collect());
            let is_offered =
                OFFERED.iter().any(|&(it, first, last)| it == key && (first..=last).contains(&head.version));
            Ok(Reply::from(if is_offered {
                let ApiVersionsRequest {
                    client_software_name: name, client_software_version: version, ..
                } = frame.decode().unwrap_or_default();
                // Its wrappers give their own names.
                let has = |part| name.contains(part) || version.contains(part);
                login.may_be_librdkafka = name.is_empty() || has("rdkafka") || has("confluent");
                head.answer(&answer)
            } else {
                // Every client reads that, and asks again in a version that it lists.
                head.in_version(0).answer(&answer.with_error_code(Code::UnsupportedVersion.code()))
            }))
        }
    }
}
