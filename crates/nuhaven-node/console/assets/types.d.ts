// The fields of the API's JSON documents that the console reads. See nuhaven-client/src/types.rs.

export interface Attributes {
  subject?: string;
  cancel?: boolean;
  expires?: string;
  priority?: string;
  /** West, south, east and north. */
  bbox?: number[];
  file_name?: string;
  payload_encoding?: string;
}

export interface Content extends Attributes {
  content_type: string;
  size: number;
  /** Base64. */
  payload: string;
}

/** The longitude, the latitude, and possibly more. */
export type Position = [number, number];

/** West, south, east and north. Across the antimeridian, the longitudes continue beyond 180°. */
export type Box = [number, number, number, number];

export type Geometry =
  | { type: "Point"; coordinates: Position }
  | { type: "MultiPoint" | "LineString"; coordinates: Position[] }
  | { type: "MultiLineString" | "Polygon"; coordinates: Position[][] }
  | { type: "MultiPolygon"; coordinates: Position[][][] }
  | { type: "GeometryCollection"; geometries: Geometry[] };

export interface Feature {
  geometry: Geometry | null;
  properties: Record<string, unknown> | null;
}

export interface FeatureCollection {
  features: Feature[];
}

export interface LastSeen {
  sender_id: number;
  seq: string;
}

export interface CheckpointEntry extends LastSeen {
  /** The entry also covers the updates that precede its incarnation. */
  ancestors?: boolean;
}

export interface Delivery extends Content, LastSeen {
  /** The `seq` under which the update was signed, if that differs. */
  origin_seq?: string;
  cursor: string;
  id: string;
  sender: string;
  prev: string | null;
  links: string[];
  delivered_at: string;
  timestamp: string;
  late?: boolean;
  leaves_filter?: boolean;
  duplicate_of?: string;
  possible_duplicate?: boolean;
  unverified_links?: string[];
}

export interface Gap {
  cursor: string;
  sender: string;
  sender_id: number;
  first_seq: string;
  last_seq: string;
}

export interface Problem {
  status: number;
  code: string;
  detail: string;
}

export type StreamLine =
  | Delivery
  | { gap: Gap }
  | { alias: LastSeen }
  | { heartbeat: { last_seen?: LastSeen[]; ancestors?: (LastSeen & { covers: string[] })[] } }
  | { error: Problem };

export interface Receipt {
  id: string;
  outbox_id: string;
  sender: string;
  state: "saved" | "pending" | "queued" | "failed";
  seq?: string;
  error?: Problem;
  /** The node is recovering, and cannot know whether it sent this update before. */
  provisional?: boolean;
  warnings?: string[];
}

export interface OutboxEntry extends Receipt, Content {
  links: string[];
  timestamp: string;
}

export interface Status {
  name: string;
  version: string;
  state: "recovering" | "ready" | "cut_off";
  mode: "recovering" | "voting" | "following" | "observing" | "disconnected";
  problems: { kind: string; detail: string }[];
  is_throttled: boolean;
  lag_ms: number;
  backlog_messages: number;
  roster_version: number;
  member_count: number;
  evidence_count: number;
  sample: { size: number; responsive: number; required: number };
  buffers: { outbox_messages: number; cache_bytes: number };
  storage: { disk_bytes: number; error: string | null };
}

export interface Peer {
  name: string;
  role: "voter" | "observer";
  in_sample: boolean;
  idle_ms: number | null;
  responsive: boolean;
  round_trip_ms: number | null;
}

export interface Evidence {
  sender: string;
  seq: string;
  first: { id: string; timestamp: string };
  second: { id: string; timestamp: string };
}
