//! Errors as Pulsar's tools read them: a status, and JSON with a `reason`.

use std::fmt::Display;

use axum::Json;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use control::changes::{self, Kind};
use metadata::catalogue;
use serde_json::{Value, json};

/// How much of the caller's own text an error repeats.
const QUOTED_CHARS_MAX: usize = 100;

#[derive(Debug)]
pub struct Failure {
    pub status: StatusCode,
    reason: String,
}

impl Failure {
    pub fn new(status: StatusCode, reason: impl Display) -> Self {
        Self { status, reason: reason.to_string() }
    }

    pub fn reason(&self) -> &str {
        &self.reason
    }

    pub fn malformed(error: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, format!("the request is malformed: {error}"))
    }

    pub fn missing(reason: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, reason)
    }

    pub fn conflict(reason: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, reason)
    }

    /// It was understood, and cannot be done as things are.
    pub fn refused(reason: impl Display) -> Self {
        Self::new(StatusCode::PRECONDITION_FAILED, reason)
    }

    /// Not 404, which Pulsar's tools would report as a missing topic or namespace.
    pub fn unsupported(method: &Method, uri: &Uri) -> Self {
        Self::new(StatusCode::NOT_IMPLEMENTED, format!("Ledgerline does not support {method} {}", uri.path()))
    }

    /// The request asks for something that nothing here would act on. `noun` says what `name` is.
    pub fn not_honoured(noun: &str, name: &str, value: &Value) -> Self {
        let name: String = name.chars().take(QUOTED_CHARS_MAX).collect();
        let value: String = value.to_string().chars().take(QUOTED_CHARS_MAX).collect();
        let reason = format!(
            "Ledgerline does not support the {noun} `{name}` with the value {value}, and refuses it rather \
             than ignore it; nothing was changed"
        );
        Self::new(StatusCode::NOT_IMPLEMENTED, reason)
    }

    /// Says which field of a larger body the failure is about.
    pub fn within(self, field: &str) -> Self {
        Self::new(self.status, format!("in `{field}`: {}", self.reason))
    }

    pub fn unavailable(reason: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, reason)
    }
}

impl From<metadata::Error> for Failure {
    fn from(error: metadata::Error) -> Self {
        Self::unavailable(error)
    }
}

impl From<catalogue::Failure> for Failure {
    fn from(failure: catalogue::Failure) -> Self {
        match failure {
            catalogue::Failure::Store(error) => error.into(),
            catalogue::Failure::Refused(refusal) => changes::Failure::from(refusal).into(),
        }
    }
}

impl From<changes::Failure> for Failure {
    fn from(changes::Failure { kind, reason }: changes::Failure) -> Self {
        match kind {
            Kind::Missing => Self::missing(reason),
            Kind::Conflict => Self::conflict(reason),
            Kind::Refused => Self::refused(reason),
            Kind::OutOfRange => Self::new(StatusCode::UNPROCESSABLE_ENTITY, reason),
            Kind::Postponed | Kind::Unavailable => Self::unavailable(reason),
        }
    }
}

/// For the calls that a change makes. Of those, only an owner refuses.
impl From<Failure> for changes::Failure {
    fn from(Failure { status, reason }: Failure) -> Self {
        if status == StatusCode::PRECONDITION_FAILED { Kind::Refused } else { Kind::Unavailable }
            .because(reason)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.status, Json(json!({ "reason": self.reason }))).into_response()
    }
}
