// A customer's program on the typescript-fetch client of OpenAPI Generator.

import assert from "node:assert/strict";
import { AlertsApi, Configuration, PositionsApi, ZonesApi } from "./typescript-fetch";

const configuration = new Configuration({ basePath: process.env.WAYPOST_URL, accessToken: process.env.WAYPOST_KEY });

async function main() {
  const zones = new ZonesApi(configuration);
  const geometry = { type: "Point" as const, coordinates: [21.0122287, 52.2296756] };
  const own = { load_id: "L-7", rates: { day: 1.5 } };
  await zones.saveZone({ id: "dock", zone: { type: "Feature", geometry, properties: { radius_m: 100, ...own } } });
  const zone = await zones.getZone({ id: "dock" });
  await zones.saveZone({ id: "dock", zone: { ...zone, properties: { ...zone.properties, radius_m: 200 } } });
  const { properties, ...saved } = await (await zones.getZoneRaw({ id: "dock" })).raw.json();
  assert.deepEqual(properties, { operator: "typescript-fetch", radius_m: 200, ...own });
  assert.deepEqual(saved.geometry, geometry);

  const position = [52.25, 52.2296756].map((lat, i) => ({ device: "van", seq: i + 1, lat, lon: 21.0122287 }));
  assert.equal((await new PositionsApi(configuration).sendPositions({ position })).saved, 2);
  const { alerts } = await new AlertsApi(configuration).listAlerts({ wait: 30 });
  assert.equal(`${alerts[0].type} ${alerts[0].zone}`, "enter dock");
  console.log("done");
}

void main();
