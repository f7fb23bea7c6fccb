//! The API's answers, laid out for people.

use std::io::{ErrorKind, Write};

use ::topics::groups::SUBSCRIPTION_PREFIX;
use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{Table, presets};
use serde_json::Value;

/// What a verb has to say: the API's answer, and the same for people.
pub struct Shown {
    pub json: Value,
    pub text: String,
}

impl Shown {
    pub fn done(text: String) -> Self {
        Self { json: Value::Null, text }
    }
}

/// A reader that has had enough, such as `head`, is no error.
pub fn print(text: &str) -> Result<()> {
    match writeln!(std::io::stdout(), "{}", text.trim_end()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt() + "\n"
}

/// One name a line.
pub fn names(json: Value) -> Shown {
    Shown { text: items(&json).map(|name| text(name) + "\n").collect(), json }
}

pub fn items(json: &Value) -> impl Iterator<Item = &Value> {
    json.as_array().into_iter().flatten()
}

pub fn entries(json: &Value) -> impl Iterator<Item = (&String, &Value)> {
    json.as_object().into_iter().flatten()
}

/// Names come from clients, so their control characters are not let near a terminal.
pub fn text(json: &Value) -> String {
    match json {
        Value::Null => "-".into(),
        Value::String(text) => text.replace(char::is_control, "\u{fffd}"),
        Value::Number(number) if number.is_f64() => format!("{:.1}", number.as_f64().unwrap_or_default()),
        other => other.to_string(),
    }
}

pub fn limit(json: &Value, unit: &str) -> String {
    json.as_u64().map_or("no limit".into(), |limit| format!("{limit} {unit}"))
}

pub fn size(json: &Value) -> String {
    ByteSize(json.as_f64().unwrap_or_default() as u64).to_string()
}

/// One row for each subscription in a topic's stats.
pub fn subscriptions(subscriptions: &Value) -> String {
    let row = |(name, stats): (&String, &Value)| {
        let [kind, backlog, unacked, delayed] =
            ["type", "msgBacklog", "unackedMessages", "msgDelayed"].map(|name| text(&stats[name]));
        [
            text(&name.as_str().into()),
            kind,
            match items(&stats["consumers"]).count() {
                // Its members may be reading, and are never attached to it.
                0 if name.starts_with(SUBSCRIPTION_PREFIX) => "a Kafka group".into(),
                count => count.to_string(),
            },
            backlog,
            unacked,
            delayed,
        ]
    };
    table(
        ["SUBSCRIPTION", "TYPE", "CONSUMERS", "BACKLOG", "UNACKED", "DELAYED"],
        entries(subscriptions).map(row),
    )
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_kafka_group_is_not_shown_as_a_subscription_without_consumers() {
        let shown = super::subscriptions(&serde_json::json!({ "billing": {}, "kafka:billing": {} }));
        assert_eq!(
            Vec::from_iter(shown.lines().map(|line| line.contains("a Kafka group"))),
            [false, false, true]
        );
    }
}
