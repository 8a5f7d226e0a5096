// A customer's program on the types of openapi-typescript. It has no cast, so that each call is checked.

import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import type { components, paths } from "./schema";

const api = createClient<paths>({
  baseUrl: process.env.WAYPOST_URL,
  headers: { Authorization: `Bearer ${process.env.WAYPOST_KEY}` },
});

async function answer<T>(call: Promise<{ data?: T; error?: components["schemas"]["Problem"] }>): Promise<T> {
  const { data, error } = await call;
  assert.ok(data, error?.detail);
  return data;
}

async function main() {
  const dock = { path: { id: "dock" } };
  await answer(
    api.PUT("/v1/zones/{id}", {
      params: { ...dock, header: { "Idempotency-Key": "first" } },
      body: {
        type: "Feature",
        geometry: { type: "Point", coordinates: [21.0122287, 52.2296756] },
        properties: { radius_m: 100, load_id: "L-7", rates: { day: 1.5 } },
      },
    }),
  );
  const zone = await answer(api.GET("/v1/zones/{id}", { params: dock }));
  const wider = { ...zone, properties: { ...zone.properties, radius_m: 200 } };
  await answer(api.PUT("/v1/zones/{id}", { params: dock, body: wider }));
  const zones = await answer(api.GET("/v1/zones", { params: { query: { format: "geojson" } } }));
  assert.equal(zones.features[0].properties?.load_id, "L-7");
  assert.deepEqual(zones.features, [{ ...wider, revision: 2 }]);
  assert.equal((await answer(api.POST("/v1/zones", { body: zones }))).unchanged, 1);

  const place = { device: "van", lon: 21.0122287 };
  await answer(api.POST("/v1/positions", { body: { ...place, seq: 1, time: 1772445600, lat: 52.25 } }));
  await answer(
    api.POST("/v1/positions", { body: [{ ...place, seq: 2, time: "2026-03-02T10:05:00Z", lat: 52.2296756 }] }),
  );
  const { alerts } = await answer(api.GET("/v1/alerts", { params: { query: { wait: 30 } } }));
  assert.equal(`${alerts[0].type} ${alerts[0].zone}`, "enter dock");
  const { positions } = await answer(api.GET("/v1/positions", { params: { query: { format: "json" } } }));
  assert.equal(positions.length, 2);
  const { visits } = await answer(api.GET("/v1/visits"));
  assert.equal(visits[0].episode, alerts[0].episode);
  console.log("done");
}

void main();
