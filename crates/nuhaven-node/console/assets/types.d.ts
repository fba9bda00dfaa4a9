// The fields of the API's JSON documents that the console reads. See nuhaven-client/src/types.rs.

export interface Delivery {
  id: string;
  sender: string;
  links: string[];
  delivered_at: string;
  timestamp: string;
  content_type: string;
  size: number;
  payload: string;
  late?: boolean;
  duplicate_of?: string;
  unverified_links?: string[];
}

export interface Gap {
  sender: string;
  sender_id: number;
  first_seq: string;
  last_seq: string;
}

export type StreamLine =
  Delivery | { gap: Gap } | { heartbeat: object } | { error: { status: number; detail: string } };

export interface Receipt {
  id: string;
  state: "saved" | "pending";
}

export interface Status {
  name: string;
  version: string;
  state: "recovering" | "ready" | "cut_off";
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
  in_sample: boolean;
  responsive: boolean;
  round_trip_ms: number | null;
}

export interface Evidence {
  sender: string;
  seq: string;
  first: { id: string };
  second: { id: string };
}
