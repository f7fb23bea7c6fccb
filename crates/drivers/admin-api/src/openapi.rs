//! An OpenAPI description of the routes, made from the routes themselves, so that it cannot fall behind them.
//!
//! It has every path, method and parameter, and the names of a body's fields. Their types, and the answers, are Pulsar's.

use axum::Json;
use serde_json::{Map, Value, json};

use crate::route::{Operation, Routes, get};

/// What brokers, and the commands of their own build, ask of them.
const INTERNAL: [&str; 7] =
    ["kafkaSettings", "operator", "owner", "owners", "limitsHeard", "grantsHeard", "mirroredSchema"];

/// Adds the route that describes them.
pub fn described(routes: Routes) -> Routes {
    let description = describe(&routes);
    routes.route("/admin/v2/openapi.json", get(move || std::future::ready(Json(description.clone()))))
}

fn describe(routes: &Routes) -> Value {
    let mut paths = Map::new();
    for (path, operation) in routes.operations() {
        if !path.split('/').any(|segment| INTERNAL.contains(&segment)) {
            paths.entry(path).or_insert(json!({}))[operation.method] = describe_one(path, operation);
        }
    }
    let refusal = json!({ "type": "object", "properties": { "reason": { "type": "string" } } });
    json!({
        "openapi": "3.0.3",
        "info": { "title": "Ledgerline's admin API", "version": env!("CARGO_PKG_VERSION") },
        "paths": paths,
        "security": [{}, { "token": [] }],
        "components": {
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            "responses": {
                "Done": { "description": "Done. A read answers as Pulsar does, and with 204 for a policy that is not set." },
                "Failed": { "description": "Why not.", "content": { "application/json": { "schema": refusal } } },
            },
        },
    })
}

fn describe_one(path: &str, operation: &Operation) -> Value {
    let parameter = |name: &str, place: &str| {
        let mut schema = json!({ "type": "string" });
        if name == "domain" {
            schema["enum"] = json!(["persistent", "non-persistent"]);
        }
        json!({ "name": name, "in": place, "required": place == "path", "schema": schema })
    };
    let in_path = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
    let in_query = operation.query.iter().map(|name| parameter(name, "query"));
    let words: Vec<_> =
        path.split(['/', '{', '}']).filter(|word| !matches!(*word, "" | "admin" | "v2")).collect();
    let mut described = json!({
        "operationId": format!("{}_{}", operation.method, words.join("_")),
        "tags": [if words[0] == "domain" { "topics" } else { words[0] }],
        "parameters": in_path.map(|name| parameter(name, "path")).chain(in_query).collect::<Value>(),
        "responses": {
            "2XX": { "$ref": "#/components/responses/Done" },
            "default": { "$ref": "#/components/responses/Failed" },
        },
    });
    if let Some(fields) = operation.body {
        let properties: Map<_, _> = fields.iter().map(|&name| (name.to_owned(), json!({}))).collect();
        let schema =
            if fields.is_empty() { json!({}) } else { json!({ "type": "object", "properties": properties }) };
        described["requestBody"] = json!({ "content": { "application/json": { "schema": schema } } });
    }
    described
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_names_what_a_handler_reads_and_no_two_operations_alike() {
        let paths = describe(&crate::routes())["paths"].take();
        let retention = &paths["/admin/v2/{domain}/{tenant}/{namespace}/{topic}/retention"];
        assert_eq!(retention["get"]["parameters"][4]["name"], "applied");
        let body = &retention["post"]["requestBody"]["content"]["application/json"]["schema"];
        assert!(
            body["properties"]["retentionSizeInMB"].is_object()
                && retention["delete"]["requestBody"].is_null()
        );

        let mut ids = BTreeSet::new();
        for operation in
            paths.as_object().unwrap().values().flat_map(|path| path.as_object().unwrap().values())
        {
            assert!(ids.insert(operation["operationId"].to_string()), "{operation}");
        }
    }
}
