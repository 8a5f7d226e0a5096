// What the HTTP API answers, as far as the console reads it.

type Shape = GeoJSON.Point | GeoJSON.LineString | GeoJSON.MultiLineString | GeoJSON.Polygon | GeoJSON.MultiPolygon;

interface ZoneProperties {
  name?: string;
  radius_m?: number;
  linger_s?: number;
  exit_margin_m?: number;
  [other: string]: unknown;
}

interface Zone {
  type: "Feature";
  id: string;
  revision?: number;
  geometry: Shape | null;
  properties: ZoneProperties;
}

interface Place {
  device: string;
  lat: number;
  lon: number;
  seq?: number;
  time?: string;
  accuracy_m?: number;
}

interface Alert extends Place {
  id: string;
  type: "enter" | "exit" | "linger";
  zone: string;
  revision: number;
  seq: number;
  decided_seq: number;
  time: string;
  cause: "movement" | "zone_edit";
  entered_at?: string;
  dwell_s?: number;
  unobserved_s?: number;
  noise_m?: number;
  first_seen?: boolean;
  presumed?: boolean;
  late?: boolean;
  crossed?: boolean;
}

interface Stay {
  device: string;
  zone: string;
  entered_at: string;
}

interface Edit {
  edit?: string;
  warnings: string[];
}

interface EditStatus {
  reclassified: number;
  awaited: number;
}

interface Settings {
  tile_url?: string;
  tile_attribution?: string;
}

/** What the panels show on, and open one another through. */
interface Stage {
  view: import("./map.js").MapView;
  showZone(id: string): Promise<void>;
  showDevice(id: string): Promise<void>;
}
