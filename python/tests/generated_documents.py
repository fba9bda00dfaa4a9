"""CAP alerts and fire maps for tests. Equal arguments give equal documents."""

import json
import math
import random
from datetime import UTC, datetime, timedelta
from xml.sax.saxutils import escape

Point = tuple[float, float]
"""Latitude and longitude."""

ALERT_SENDER = "warnings@example.org"
SENT_TIME = datetime.now(UTC).replace(microsecond=0)


def create_alert(
    identifier: str, center: Point, headline: str, *, is_urgent: bool, message_type: str = "Alert", reference: str = ""
) -> str:
    """Return an alert for a circle of 5 km that expires in a day. `reference` is an earlier alert's identifier."""
    sent, expires = SENT_TIME.isoformat(), (SENT_TIME + timedelta(days=1)).isoformat()
    references = f"<references>{ALERT_SENDER},{reference},{sent}</references>" if reference else ""
    info = f"""<info><category>Fire</category><event>Bush fire</event>
    <urgency>{"Immediate" if is_urgent else "Future"}</urgency><severity>{"Extreme" if is_urgent else "Minor"}</severity>
    <certainty>Observed</certainty><expires>{expires}</expires><headline>{escape(headline)}</headline>
    <instruction>Follow the signs.</instruction>
    <area><areaDesc>District {identifier}</areaDesc><circle>{center[0]},{center[1]} 5</circle></area></info>"""
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2">
  <identifier>{identifier}</identifier><sender>{ALERT_SENDER}</sender><sent>{sent}</sent><status>Actual</status>
  <msgType>{message_type}</msgType><scope>Public</scope>{references}
  {"" if message_type == "Cancel" else info}
</alert>
"""


def create_fire_map(name: str, center: Point, revision: int, vertex_count: int) -> str:
    """Return a feature whose perimeter is within 5 km of `center`. A vertex takes about 24 bytes."""
    generator, ring = random.Random(f"{name}/{revision}"), []
    for index in range(vertex_count):
        angle, radius = math.tau * index / vertex_count, generator.uniform(0.03, 0.04)
        ring.append([round(center[1] + radius * math.cos(angle), 5), round(center[0] + radius * math.sin(angle), 5)])
    geometry = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    properties = {"name": name, "revision": revision}
    return json.dumps({"type": "Feature", "id": name, "properties": properties, "geometry": geometry})
