"""Filters, and what they select according to docs/api.md and docs/attributes.md."""

import random
from fnmatch import fnmatchcase
from urllib.parse import urlencode

from ..updates import AREAS, CAP_TYPE, PRIORITIES, parse_micros
from .history import Update

# The indexes into AREAS that each value selects. They are derived by hand, so they share no geometry with the node.
SELECTED_AREAS = {
    "bbox": {
        "150.2,-33.8,150.4,-33.6": {0},
        "151,-33,151,-33": {0, 1},
        "178,-19,179.5,-16": {2},
        "179.8,-17.2,-179.4,-17.1": {2, 3},
        "-178.5,-20,170,60": {3, 4},
        "0,0,10,85": {4, 5},
    },
    "near": {
        "-33.5,150.5,10000": {0},
        "-33.5,150.5,200000": {0, 1},
        "-17.5,179.9,5000": {2},
        "-17.2,179.9,150000": {2, 3},
        "50.5,10,100000": {4},
        "79,0,200000": {5},
    },
}
PARAMETER_VALUES = {
    "content_type": ["test/*", "TEST/Map", "image/*", CAP_TYPE],
    "subject": ["road/*", "road/3", "*/3", "shelter/1*", "shelter/*/süd"],
    "min_priority": list(PRIORITIES),
    **{name: list(values) for name, values in SELECTED_AREAS.items()},
}
REPEATABLE_PARAMETERS = ("sender", "content_type", "subject")

# The values of each query parameter.
Filter = dict[str, list[str]]


def generate_filter(generator: random.Random, sender_names: list[str]) -> Filter:
    candidates = PARAMETER_VALUES | {"sender": sender_names}
    return {
        name: generator.choices(candidates[name], k=generator.randint(1, 3) if name in REPEATABLE_PARAMETERS else 1)
        for name in generator.sample(list(candidates), generator.choice([0, 1, 1, 2, 3]))
    }


def encode_filter(record_filter: Filter) -> str:
    """Returns query parameters, each with a leading ampersand."""
    return f"&{urlencode(record_filter, doseq=True)}" if record_filter else ""


def is_value_selected(name: str, value: str, update: Update) -> bool:
    attributes = update.attributes
    match name:
        case "sender":
            return update.sender_name == value
        case "content_type":
            return fnmatchcase(update.key.partition(";")[0], value.lower())
        case "subject":
            return "subject" in attributes and fnmatchcase(attributes["subject"], value)
        case "min_priority":
            return PRIORITIES.index(attributes.get("priority", "routine")) >= PRIORITIES.index(value)
        case "since":
            return update.timestamp_micros >= parse_micros(value)
        case "until":
            return update.timestamp_micros < parse_micros(value)
    return "bbox" not in attributes or AREAS.index(attributes["bbox"]) in SELECTED_AREAS[name][value]


def is_selected(record_filter: Filter, update: Update) -> bool:
    return all(
        any(is_value_selected(name, value, update) for value in values) for name, values in record_filter.items()
    )
