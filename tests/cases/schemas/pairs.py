"""Pairs of Avro schemas that differ by a few changes, and messages for them."""

import copy
import random
import struct
from collections.abc import Iterator
from typing import Any

Schema = Any
PRIMITIVES = ["boolean", "int", "long", "float", "double", "bytes", "string"]
LOGICAL = [
    [{"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": scale} for scale in (2, 4)],
    [{"type": "long", "logicalType": f"timestamp-{unit}"} for unit in ("millis", "micros")],
]
NAMED = ("record", "enum", "fixed")
# The symbol that an enum falls back to.
OTHER = "OTHER"


def stem(name: str) -> str:
    """What a field or a type was called before it was renamed or moved."""
    return name.rpartition(".")[2].rstrip("x")


def kind(schema: Schema) -> str:
    return "union" if isinstance(schema, list) else schema["type"] if isinstance(schema, dict) else schema


def places(holder: Any, key: Any) -> Iterator[tuple[Any, Any]]:
    """Each place in which a schema stands, as a container and a key."""
    yield holder, key
    schema = holder[key]
    if isinstance(schema, list):
        for index in range(len(schema)):
            yield from places(schema, index)
    elif isinstance(schema, dict):
        for field in schema.get("fields", []):
            yield from places(field, "type")
        for inner in {"items", "values"} & schema.keys():
            yield from places(schema, inner)


def zigzag(number: int) -> bytes:
    number, out = number << 1, b""
    while number > 127:
        number, out = number >> 7, out + bytes([number & 127 | 128])
    return out + bytes([number])


class Generator:
    def __init__(self, seed: int) -> None:
        self.random, self.names = random.Random(seed), 0

    def name(self, prefix: str) -> str:
        self.names += 1
        return f"{prefix}{self.names}"

    def record(self, depth: int) -> Schema:
        name = self.name("R")
        fields = [{"name": self.name("f"), "type": self.schema(depth - 1)} for _ in range(self.random.randint(1, 3))]
        if self.random.random() < 0.15:
            fields.append({"name": self.name("f"), "type": ["null", name], "default": None})
        # Records whose fields all have defaults fit anything, which is what misleads a check that ignores names.
        for field in fields:
            if field["type"] == "int" and self.random.random() < 0.7:
                field["default"] = 0
        return {"type": "record", "name": name, "fields": fields}

    def schema(self, depth: int) -> Schema:
        choices = ["primitive", "int", "logical", "enum", "fixed"] + ["record", "array", "map", "events", "optional"] * depth
        match self.random.choice(choices):
            case "primitive":
                return self.random.choice(PRIMITIVES)
            case "logical":
                return copy.copy(self.random.choice(self.random.choice(LOGICAL)))
            case "enum":
                fallback = self.random.choice([{}, {"default": OTHER}])
                return {"type": "enum", "name": self.name("E"), "symbols": ["A", "B", OTHER], **fallback}
            case "fixed":
                return {"type": "fixed", "name": self.name("F"), "size": 2}
            case "record":
                return self.record(depth)
            case "array":
                return {"type": "array", "items": self.schema(depth - 1)}
            case "map":
                return {"type": "map", "values": self.schema(depth - 1)}
            case "events":
                return [self.record(depth) for _ in range(self.random.randint(2, 3))]
            case "optional":
                inner = self.schema(depth - 1)
                return inner if isinstance(inner, list) else ["null", inner]
        return "int"

    def pair(self) -> tuple[Schema, Schema]:
        """A reader's schema and a writer's."""
        old = self.record(3)
        new = {"root": copy.deepcopy(old)}
        for _ in range(self.random.randint(1, 2)):
            self.change(new)
        return (new["root"], old) if self.random.random() < 0.6 else (old, new["root"])

    def change(self, tree: dict[str, Schema]) -> None:
        holder, key = self.random.choice(list(places(tree, "root")))
        schema, pick, is_branch = holder[key], self.random.choice, isinstance(holder, list)
        way = pick(["rename", "wrap", "own", "own", "own"])
        if way == "rename" and kind(schema) in NAMED:
            old = schema["name"]
            schema["name"] += "x"
            schema.update(pick([{}, {"aliases": [old]}]))
            for other, at in places(tree, "root"):
                if other[at] == old:
                    other[at] = schema["name"]
        elif way == "wrap" and holder is not tree and not is_branch and kind(schema) != "union":
            holder[key] = ["null", schema]
            if "default" in holder:
                holder["default"] = None
        elif isinstance(schema, dict) and "logicalType" in schema:
            schema.update(pick(next(family for family in LOGICAL if schema in family)))
        elif schema in PRIMITIVES and not (isinstance(holder, dict) and "default" in holder):
            holder[key] = pick(PRIMITIVES)
        elif kind(schema) == "union":
            self.change_list(schema, self.record(1), keeps_first=schema[0] == "null")
        elif kind(schema) == "enum":
            schema["symbols"] = pick([["B", "A", OTHER], ["A", OTHER], ["A", "B", "C", OTHER]])
        elif kind(schema) == "fixed":
            schema["size"] = 3
        elif kind(schema) == "record" and self.random.random() < 0.3:
            field = pick(schema["fields"])
            field.update({"name": field["name"] + "x", **pick([{}, {"aliases": [field["name"]]}])})
        elif kind(schema) == "record":
            default = pick([{}, {"default": 7}, {"default": 7}, {"default": "seven"}])
            self.change_list(schema["fields"], {"name": self.name("f"), "type": "int", **default}, keeps_first=False)

    def change_list(self, items: list[Any], new: Any, keeps_first: bool) -> None:
        """Adds, drops or reorders. A union's first branch is that of its field's default."""
        way, first = self.random.choice(["add", "drop", "reorder"]), int(keeps_first)
        if way == "add":
            items.insert(self.random.randint(first, len(items)), new)
        elif way == "drop" and len(items) > 1:
            items.pop(self.random.randrange(first, len(items)))
        else:
            items[first:] = reversed(items[first:])

    def messages(self, schema: Schema) -> list[bytes]:
        """Together they use every branch and every symbol."""
        named = {at[key]["name"]: at[key] for at, key in places([schema], 0) if kind(at[key]) in NAMED}
        turns: dict[int, int] = {}

        def in_turn(options: list[Any]) -> int:
            turns[id(options)] = turns.get(id(options), -1) + 1
            return turns[id(options)] if turns[id(options)] < len(options) else self.random.randrange(len(options))

        def encode(schema: Schema) -> bytes:
            number = self.random.randint(1, 99)
            match kind(schema):
                case "null":
                    return b""
                case "boolean":
                    return b"\1"
                case "int" | "long":
                    return zigzag(number)
                case "float" | "double":
                    return struct.pack(f"<{kind(schema)[0]}", number + 0.5)
                case "bytes" | "string":
                    return zigzag(2) + b"%02d" % number
                case "fixed":
                    return b"f" * schema["size"]
                case "enum":
                    return zigzag(in_turn(schema["symbols"]))
                case "array":
                    return zigzag(1) + encode(schema["items"]) + zigzag(0)
                case "map":
                    return zigzag(1) + zigzag(1) + b"k" + encode(schema["values"]) + zigzag(0)
                case "union":
                    branch = in_turn(schema)
                    return zigzag(branch) + encode(schema[branch])
                case "record":
                    return b"".join(encode(field["type"]) for field in schema["fields"])
            return encode(named[schema])

        return [encode(schema) for _ in range(60)]
