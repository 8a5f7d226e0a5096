// What the HTTP API answers, as far as the console reads it, and what TypeScript lacks of JSON.

interface JSON {
  parse(text: string, reviver: (key: string, value: unknown, context: { source: string }) => unknown): any;
  rawJSON(text: string): object;
}

type Shape =
  | GeoJSON.Point
  | GeoJSON.MultiPoint
  | GeoJSON.LineString
  | GeoJSON.MultiLineString
  | GeoJSON.Polygon
  | GeoJSON.MultiPolygon;

interface ZoneProperties {
  name?: string;
  radius_m?: number;
  linger_s?: number;
  silent_after_s?: number;
  speeding_above_mps?: number;
  exit_margin_m?: number;
  effective_at?: string;
  effective_until?: string;
  only_devices?: string[] | string;
  opening_hours?: string | { timezone?: string; weekly?: string[]; closed?: string[] } | null;
  locked?: boolean;
  [other: string]: unknown;
}

interface Zone {
  type: "Feature";
  id: string;
  revision?: number;
  geometry: Shape | null;
  properties: ZoneProperties;
  pending?: Zone[];
}

interface Revision {
  deletes: boolean;
  effective_at?: string;
  revision: number;
  edit: string;
  edited_at: string;
  edited_by?: { id: string; label?: string };
}

interface Place {
  device: string;
  lat: number;
  lon: number;
  seq?: number;
  time?: string;
  accuracy_m?: number;
  valid?: boolean;
}

interface Alert extends Place {
  id: string;
  type: "enter" | "exit" | "linger" | "speeding" | "silent" | "resumed";
  /** A `silent` and a `resumed` have `zones` in place of this and `revision`. */
  zone: string;
  episode: string;
  revision: number;
  seq: number;
  decided_seq: number;
  time: string;
  cause: "movement" | "zone_edit" | "retired";
  entered_at?: string;
  dwell_s?: number;
  unobserved_s?: number;
  noise_m?: number;
  in_hours?: boolean;
  doubtful_s?: number;
  doubtful_time?: boolean;
  speed_mps?: number;
  reason?: "no_messages" | "no_fix";
  silent_since?: string;
  zones?: string[];
  first_seen?: boolean;
  presumed?: boolean;
  late?: boolean;
  crossed?: boolean;
}

interface Stay {
  operator: string;
  device: string;
  zone: string;
  episode: string;
  entered_at: string;
}

interface Visit extends Stay {
  revision: number;
  exited_at?: string;
  last_inside_at: string;
  dwell_s: number;
  unobserved_s: number;
  doubtful_s?: number;
  doubtful_time?: boolean;
  in_hours_s?: number;
  episodes?: string[];
  amended: boolean;
  late: boolean;
  presumed: boolean;
  crossed: boolean;
  version: number;
  exit_cause?: "movement" | "zone_edit" | "expired" | "retired";
  change?: "added" | "changed" | "removed";
  before?: Visit;
}

interface Recomputation {
  id: string;
  from: string;
  to: string;
  zones?: string[];
  devices?: string[];
  state: "running" | "done" | "failed" | "applied";
  applying?: boolean;
  progress: number;
  added: number;
  changed: number;
  removed: number;
  unjudged_devices: number;
  unjudged?: { device: string; from: string; to: string; cause: string }[];
  error?: string;
}

interface EditStatus {
  in_force: boolean;
  reclassified: number;
  awaited: number;
}

interface Settings {
  tile_url?: string;
  tile_attribution?: string;
}

/** The fragment of the page's address. */
type Route = Partial<
  Record<
    | "key"
    | "operator"
    | "clock"
    | "page"
    | "feed-type"
    | "feed-zone"
    | "feed-hours"
    | "feed-group"
    | "map"
    | "find"
    | "point"
    | "zone"
    | "revision"
    | "device"
    | "erase"
    | "erasure"
    | "from"
    | "to"
    | "episode"
    | "tag"
    | "minutes"
    | "first"
    | "last"
    | "period"
    | "group"
    | "join"
    | "gap"
    | "by"
    | "free"
    | "hours"
    | "all"
    | "recomputation",
    string
  >
>;
