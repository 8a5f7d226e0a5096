openapi: 3.1.0
info:
  title: waypost
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Geofence alerts from positions. Any node takes any request. An operator's key acts for that operator, within its
    scopes. The admin key acts for `operator`, else for `default`, or for all operators where a request says so.
    A query parameter that a request does not list is a 400, and so is a repeat of one that is no array. Trackers may send any.
    Errors are RFC 9457 problem documents. After a 429 or 503, wait for `Retry-After` and send the whole request again.
    A change takes effect once for all its tries that have the same random `Idempotency-Key` header. Positions need none.
servers:
  - url: http://127.0.0.1:7400
security:
  - key: []
paths:
  /v1/positions:
    post:
      summary: Save positions
      description: The content decides the format. The body may be gzipped or deflated, and may hold 32 MiB unpacked.
      security: [key: [send]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - { name: device, in: query, schema: { type: string }, description: For rows that name none. }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Position"
                - { type: array, items: { $ref: "#/components/schemas/Position" } }
          application/x-ndjson: {}
          text/csv: {}
          application/gpx+xml: {}
      responses:
        "200":
          description: Every row is saved, except those listed. If all are malformed, the status is 400.
          content:
            application/json:
              schema:
                type: object
                required: [saved, malformed]
                properties:
                  saved: { type: integer }
                  malformed:
                    type: array
                    maxItems: 1000
                    items: { type: object, properties: { line: { type: integer }, cause: { type: string } } }
                  more_malformed_lines:
                    description: The first and last line of each run of further malformed rows.
                    type: array
                    items: { type: array, items: { type: integer } }
                  warnings: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
    get:
      summary: Read saved positions
      description: CSV by default, and whole unless `limit` is given. The admin key with no operator reads all.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/device"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
        - { name: history, in: query, schema: { type: boolean }, description: "For CSV: adds `cluster_time`, `cluster_event` and the rows of retirements and reclassifications, which `waypost replay` needs." }
        - $ref: "#/components/parameters/historyLimit"
        - $ref: "#/components/parameters/page"
      responses:
        "200":
          description: Each device's positions, in order of arrival.
          headers: { Next-Cursor: { $ref: "#/components/headers/NextCursor" } }
          content:
            text/csv: {}
            application/json:
              schema:
                type: object
                required: [positions]
                properties:
                  positions: { type: array, items: { $ref: "#/components/schemas/Position" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/alerts:
    get:
      summary: Read the alert log
      description: The admin key with no operator reads all. A cursor that retention has passed gets 410.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - name: cursor
          in: query
          schema: { type: string, default: start }
          description: From an earlier answer; or `start`, `now`, or a time in ISO 8601.
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 30000, default: 1000 } }
        - name: wait
          in: query
          schema: { type: integer, minimum: 0, maximum: 60, default: 0 }
          description: Seconds to wait for a first alert.
        - { name: device, in: query, schema: { type: array, items: { type: string } }, description: "Only these devices, of one operator." }
        - { name: format, in: query, schema: { enum: [json, sse] }, description: Overrides `Accept`. }
        - { name: Last-Event-ID, in: header, schema: { type: string }, description: Overrides `cursor` for events. }
      responses:
        "200":
          description: A page; or an endless stream of events, whose data are alerts and whose ids are cursors. An event of type `cursor` has only an id.
          content:
            application/json:
              schema:
                type: object
                required: [alerts, cursor, caught_up]
                properties:
                  alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
                  cursor: { type: string }
                  caught_up: { type: boolean }
            text/event-stream: {}
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones:
    parameters:
      - $ref: "#/components/parameters/operator"
    post:
      summary: Save many zones, all or none
      security: [key: [manage]]
      requestBody:
        required: true
        description: A Feature, a FeatureCollection or one Feature a line; or KML or CSV. It may be gzipped.
        content: { application/geo+json: {}, application/x-ndjson: {}, application/vnd.google-earth.kml+xml: {}, text/csv: {} }
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      summary: Export zones
      description: The admin key with no operator reads all.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/bbox"
        - { name: search, in: query, schema: { type: string }, description: "Text in the id or name, whatever its case and accents." }
        - { name: limit, in: query, schema: { type: integer, minimum: 1 } }
        - { name: history, in: query, schema: { type: boolean }, description: "Every revision of every zone, with `edit` and `edited_at`." }
      responses:
        "200": { description: One Feature a line., content: { application/x-ndjson: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    put:
      summary: Save one zone
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - { name: If-None-Match, in: header, schema: { const: "*" }, description: Only if there is no such zone. }
      requestBody:
        required: true
        content: { application/geo+json: { schema: { $ref: "#/components/schemas/Zone" } } }
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      summary: Read one zone
      security: [key: [read]]
      parameters:
        - { name: revision, in: query, schema: { type: integer, minimum: 1 }, description: An earlier revision. }
      responses:
        "200":
          description: The revision in force, with those that are pending. Its ETag is the last revision that was saved.
          content: { application/geo+json: { schema: { $ref: "#/components/schemas/Zone" } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Delete a zone, closing every open episode
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - { name: effective_at, in: query, schema: { type: string, format: date-time } }
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}/pending:
    delete:
      summary: Cancel the revisions that have yet to take effect
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/ifMatch"
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}/revisions:
    get:
      summary: Read every revision of a zone
      security: [key: [read]]
      parameters:
        - { name: brief, in: query, schema: { type: boolean }, description: "In place of each Feature, only its number, edit and dates, and whether it `deletes`." }
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: Oldest first, deletions included. Each Feature also has `edit` and `edited_at`.
          content:
            application/json:
              schema:
                type: object
                required: [revisions]
                properties: { revisions: { type: array, items: { $ref: "#/components/schemas/Zone" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}/devices:
    get:
      summary: Who is in a zone
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/historyLimit"
        - $ref: "#/components/parameters/page"
      responses:
        "200":
          description: The open visits. CSV comes whole unless `limit` is given.
          headers: { Next-Cursor: { $ref: "#/components/headers/NextCursor" } }
          content:
            application/json:
              schema:
                type: object
                required: [devices]
                properties:
                  devices: { type: array, items: { $ref: "#/components/schemas/Visit" } }
                  next: { $ref: "#/components/schemas/Next" }
            text/csv: {}
        default: { $ref: "#/components/responses/Problem" }
  /v1/edits/{id}:
    get:
      summary: How far an edit has got
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
      responses:
        "200": { $ref: "#/components/responses/EditStatus" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/edits/{id}/reclassify:
    post:
      summary: Stop waiting for an edit's silent devices
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
      responses:
        "200": { $ref: "#/components/responses/EditStatus" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices:
    get:
      summary: The devices in a box
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/bbox"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
        - $ref: "#/components/parameters/page"
      responses:
        "200":
          description: A page, which is an even sample. If `more` is true, `next` leads to the rest.
          content:
            application/json:
              schema:
                type: object
                required: [devices, more]
                properties:
                  devices: { type: array, items: { $ref: "#/components/schemas/Place" } }
                  more: { type: boolean }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices/{id}:
    delete:
      summary: Retire a device. Its open episodes close, and its history stays
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
        - { name: erase, in: query, schema: { type: boolean }, description: "Only false. Erasing its history is refused." }
      responses:
        "200": &retired
          description: It is retired (200), or will be once its operator's saved positions are judged (202).
          content:
            application/json:
              schema:
                type: object
                required: [operator, device, retired]
                properties: { operator: { type: string }, device: { type: string }, retired: { type: boolean } }
        "202": *retired
        default: { $ref: "#/components/responses/Problem" }
    get:
      summary: Where a device is, and what it waits for
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: The device.
          content: { application/json: { schema: { $ref: "#/components/schemas/Device" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/visits:
    get:
      summary: Stays that overlap a period, with their dwell
      description: JSON by default. CSV comes whole unless `limit` is given.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - { name: zone, in: query, schema: { type: string } }
        - { name: tag, in: query, schema: { type: array, items: { type: string } }, description: Only zones that had one of these when the stay ended. }
        - { name: min_dwell_s, in: query, schema: { type: integer, minimum: 0 } }
        - { name: exited_from, in: query, schema: { type: string }, description: "Only stays that ended at this time or date, or later." }
        - { name: exited_to, in: query, schema: { type: string }, description: Only stays that ended before this time or date. }
        - $ref: "#/components/parameters/device"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/historyLimit"
        - $ref: "#/components/parameters/page"
      responses:
        "200":
          description: Finished and open visits.
          headers: { Next-Cursor: { $ref: "#/components/headers/NextCursor" } }
          content:
            application/json:
              schema:
                type: object
                required: [visits]
                properties:
                  visits: { type: array, items: { $ref: "#/components/schemas/Visit" } }
                  next: { $ref: "#/components/schemas/Next" }
            text/csv: {}
        default: { $ref: "#/components/responses/Problem" }
  /v1/settled:
    get:
      summary: Whether every saved position has been judged
      description: The admin key with no operator asks about all.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: With the number of devices whose positions still wait.
          content:
            application/json:
              schema:
                type: object
                required: [settled, waiting]
                properties: { settled: { type: boolean }, waiting: { type: integer } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys:
    parameters:
      - $ref: "#/components/parameters/operator"
    post:
      summary: Make a key
      security: [key: [manage]]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                scopes:
                  description: By default, all that the asking key has.
                  type: array
                  items: { enum: [send, read, manage] }
                label: { type: string }
      responses:
        "201": { $ref: "#/components/responses/Key" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      summary: List live keys
      security: [key: [manage]]
      responses:
        "200":
          description: The admin key with no operator lists all.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties: { keys: { type: array, items: { $ref: "#/components/schemas/Key" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/self:
    get:
      summary: The asking key's operator and scopes
      responses:
        "200": { $ref: "#/components/responses/Key" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/admin:
    post:
      summary: Revoke the admin key and get a new one
      security: [key: [admin]]
      responses:
        "201":
          description: The new key. Each node also writes it to `admin.key` in its data folder.
          content:
            application/json:
              schema:
                type: object
                required: [key]
                properties:
                  key: { type: string }
        "202":
          description: The same, but most nodes of some group have not confirmed that the old key is revoked.
          content:
            application/json:
              schema:
                type: object
                required: [key, unconfirmed]
                properties:
                  key: { type: string }
                  unconfirmed: { type: string, description: Names those groups. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/{id}:
    delete:
      summary: Revoke a key
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
      responses:
        "204": { description: "Revoked. A 409 means that it is stored, but most nodes of some group have not confirmed it." }
        default: { $ref: "#/components/responses/Problem" }
  /v1/operators:
    post:
      summary: Create an operator and a key for it
      security: [key: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties: { name: { type: string }, strict: { type: boolean, default: false } }
      responses:
        "201": { $ref: "#/components/responses/Operator" }
        "200": { $ref: "#/components/responses/Operator" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      summary: List the operators that have settings, zones or positions
      security: [key: [admin]]
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema:
                type: object
                required: [operators]
                properties: { operators: { type: array, items: { $ref: "#/components/schemas/Operator" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/operators/{name}:
    get:
      summary: An operator's rules
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200": { $ref: "#/components/responses/Operator" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Change an operator's rules
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/name"
      requestBody:
        content: { application/json: { schema: { type: object, properties: { strict: { type: boolean } } } } }
      responses:
        "200": { $ref: "#/components/responses/Operator" }
        "202": { $ref: "#/components/responses/Operator" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/operators/{name}/limits:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      summary: An operator's limits, and how much of each it has used
      security: [key: [read]]
      responses:
        "200":
          description: The limits by name. `refused` says why this node refuses its positions, if it does.
          content:
            application/json:
              schema:
                type: object
                required: [operator, limits]
                properties:
                  operator: { type: string }
                  refused: { type: string }
                  limits:
                    type: object
                    additionalProperties:
                      type: object
                      required: [limit, set]
                      properties:
                        limit: { type: integer }
                        used: { type: integer }
                        set: { type: boolean, description: An administrator has set it. }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      summary: Set some of an operator's limits. Null brings a default back
      security: [key: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              propertyNames: { enum: [devices, open_pairs, held_positions, open_gaps, zones, zone_bytes, zone_dates, readers] }
              additionalProperties: { type: [integer, "null"], minimum: 0 }
      responses:
        "204": { description: Saved. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/osmand:
    get: &osmand
      summary: Save a position in the OsmAnd protocol
      description: Its fields come in the query, as a form, or as JSON.
      security: [key: [send]]
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
    post: *osmand
  /v1/osmand/{key}:
    parameters:
      - { name: key, in: path, required: true, schema: { type: string }, description: A key with the send scope. }
    get: &osmandWithKey
      summary: The same, for trackers that cannot set a header
      security: []
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
    post: *osmandWithKey
  /v1/traccar:
    post:
      summary: Save a position that Traccar forwards as JSON
      security: [key: [send]]
      requestBody: { required: true, content: { application/json: {} } }
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks:
    post:
      summary: Add a sink. The key needs `read` too, and a Kafka sink the admin key
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/operator"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NewSink" }
      responses:
        "201": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      summary: List sinks, with their status
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: The sinks.
          content:
            application/json:
              schema: { type: object, properties: { sinks: { type: array, items: { $ref: "#/components/schemas/Sink" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    get:
      summary: One sink, with its status
      security: [key: [manage]]
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Remove a sink
      security: [key: [manage]]
      responses:
        "204": { description: Removed. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/pause:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    post:
      summary: Stop sending, and miss nothing
      security: [key: [manage]]
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/resume:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    post:
      summary: Carry on from where it stopped
      security: [key: [manage]]
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/redeliver:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    post:
      summary: Move a sink to a cursor, and resume it
      security: [key: [manage]]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [from], properties: { from: { type: string } } }
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/retention:
    get:
      summary: How much history is kept
      security: [key: [read]]
      responses:
        "200":
          description: The limits.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Retention" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Replace the limits. One left out is no limit, but the spool then has 1 GiB
      security: [key: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Retention" }
      responses:
        "200":
          description: The limits.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Retention" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/copies:
    post:
      summary: Have the shard with a slot copied, for a backup
      security: [key: [admin]]
      parameters:
        - { name: slot, in: query, schema: { type: integer, minimum: 0, maximum: 65535 } }
      responses:
        "201": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/copies/{node}/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
      - { name: node, in: path, required: true, schema: { type: string } }
    delete:
      summary: Release a copy
      security: [key: [admin]]
      responses:
        "204": { description: Released. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/copies/{node}/{id}/{file}:
    parameters:
      - $ref: "#/components/parameters/id"
      - { name: node, in: path, required: true, schema: { type: string } }
      - { name: file, in: path, required: true, schema: { type: string } }
    get:
      summary: A copy's state, or one of its segments
      security: [key: [admin]]
      responses:
        "200": { description: The bytes., content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/catalog:
    get:
      summary: Every record of the zone catalog
      security: [key: [admin]]
      responses:
        "200": { description: The bytes., content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/tables:
    get:
      summary: Keys, sinks and retention, as a backup keeps them
      security: [key: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sources:
    get:
      summary: List Kafka sources, with their last failure and `lost_records`
      security: [key: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sources/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      summary: Read positions from a Kafka topic. Saving it again clears its record of losses
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/operator"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [bootstrap_servers, topic]
              properties:
                bootstrap_servers: { type: string }
                topic: { type: string }
                format: { enum: [positions, osmand, traccar], default: positions }
                group: { type: string }
                consumers: { type: integer, default: 3 }
                properties: { type: object, additionalProperties: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Stop reading a topic
      security: [key: [admin]]
      responses:
        "204": { description: Removed. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster:
    get:
      summary: The state of every node and shard, and what needs attention
      security: [key: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/activity:
    get:
      summary: Each node's running totals of positions, alerts and CPU, and its slowest recent save
      security: [key: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/nodes/{node}:
    post:
      summary: Drain a node, remove it, or make it active again
      security: [key: [admin]]
      parameters:
        - { name: node, in: path, required: true, schema: { type: string }, description: Its id or address. }
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [state], properties: { state: { enum: [active, draining, leaving] } } }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/override:
    post:
      summary: Restart groups that have lost their quorum, accepting the loss of data
      description: Without `confirm`, it only lists the steps.
      security: [key: [admin]]
      requestBody:
        content: { application/json: { schema: { type: object, properties: { confirm: { type: boolean } } } } }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /healthz:
    get: &health
      summary: Whether the process answers
      security: []
      responses:
        "200": { $ref: "#/components/responses/Object" }
    head: *health
  /readyz:
    get: &readiness
      summary: Whether the node is current and in touch with its cluster
      security: []
      responses:
        "200": { $ref: "#/components/responses/Object" }
        "503": { $ref: "#/components/responses/Problem" }
    head: *readiness
  /metrics:
    get:
      summary: The node's metrics, for Prometheus
      security: []
      responses:
        "200": { description: The text exposition format., content: { text/plain: {} } }
components:
  securitySchemes:
    key: { type: http, scheme: bearer }
  parameters:
    operator: { name: operator, in: query, schema: { type: string }, description: Whom the admin key acts for. }
    id: { name: id, in: path, required: true, schema: { type: string } }
    name: { name: name, in: path, required: true, schema: { type: string } }
    device: { name: device, in: query, schema: { type: string } }
    from: { name: from, in: query, schema: { type: string }, description: "A time, or a date in UTC; inclusive." }
    to: { name: to, in: query, schema: { type: string }, description: "A time, or a date in UTC; exclusive." }
    format: { name: format, in: query, schema: { enum: [json, csv] }, description: Overrides `Accept`. }
    historyLimit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 50000 }, description: "For JSON, 1,000 by default." }
    page: { name: cursor, in: query, schema: { type: string }, description: The last page's `next`. }
    bbox: { name: bbox, in: query, schema: { type: string }, description: "west,south,east,north in degrees. It may cross the antimeridian." }
    ifMatch: { name: If-Match, in: header, schema: { type: string }, description: "The revision that the zone must be at, or *. Otherwise 412." }
  headers:
    NextCursor: { schema: { $ref: "#/components/schemas/Next" } }
  responses:
    Problem:
      description: A refusal. A client whose `Accept` starts with text/plain gets the detail alone.
      headers: { Retry-After: { schema: { type: integer }, description: "Seconds, with 429 and 503." } }
      content:
        application/problem+json:
          schema:
            type: object
            required: [title, status, detail]
            properties:
              type: { type: string }
              title: { type: string }
              status: { type: integer }
              detail: { type: string }
              limit: { type: string, description: "With 429, or 403 for a quota of zones: the limit that the operator is at, if it is at one." }
              revision: { type: integer, description: "With 412: the zone's revision, or 0." }
              cursor: { type: string, description: "With 410: a cursor that passes over what is gone." }
    Object:
      description: A JSON object.
      content: { application/json: { schema: { type: object } } }
    Sink:
      description: The sink.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Sink" }
    InForce:
      description: Saved, and in force on every shard.
      content: { application/json: { schema: { $ref: "#/components/schemas/Edit" } } }
    NotYetInForce:
      description: Saved; some shard has yet to learn of it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Edit" } } }
    EditStatus:
      description: The devices that the edit has given an alert, and those that it still waits for.
      content:
        application/json:
          schema:
            type: object
            required: [edit, in_force, reclassified, awaited]
            properties:
              edit: { type: string }
              in_force: { type: boolean }
              reclassified: { type: integer }
              awaited: { type: integer }
    Key:
      description: The key. Its text is shown only when it is made.
      content: { application/json: { schema: { $ref: "#/components/schemas/Key" } } }
    Operator:
      description: The operator. Creating one that exists, with the same rules, gives it another key.
      content: { application/json: { schema: { $ref: "#/components/schemas/Operator" } } }
    Tracked:
      description: Saved. A fix that cannot be read is listed, not refused, since trackers would repeat it for ever.
      content:
        application/json:
          schema:
            type: object
            properties: { saved: { type: integer }, malformed: { type: array, items: { type: string } } }
  schemas:
    Next: { type: string, description: The next page's cursor. Absent on the last page. }
    Time: { type: string, format: date-time }
    Position:
      type: object
      description: It needs `seq` or `time`.
      required: [device, lat, lon]
      properties:
        operator: { type: string }
        device: { type: string }
        epoch: { type: integer, description: A boot counter. }
        seq: { type: integer, description: "The device's counter, up by one per position." }
        time: { type: [string, number], description: "ISO 8601, or seconds or milliseconds since 1970." }
        lat: { type: number, minimum: -90, maximum: 90 }
        lon: { type: number, minimum: -180, maximum: 180 }
        accuracy_m: { type: number }
        speed_mps: { type: number }
        valid: { type: boolean, description: "If false, the position is saved with an accuracy of 100 km, and decides nothing." }
        floor: { type: integer, description: No `seq` below this will be sent again. }
        received_at: { type: [string, number] }
    Zone:
      type: object
      required: [type, geometry]
      properties:
        type: { const: Feature }
        id: { type: string }
        revision: { type: integer, readOnly: true }
        pending:
          type: array
          description: The revisions that have yet to take effect, by date, each a Feature with `effective_at`.
          items: { type: object }
        geometry:
          type: [object, "null"]
          description: A Polygon or MultiPolygon; a Point or LineString, with `radius_m`; or null, to delete.
        properties:
          type: object
          properties:
            operator: { type: string }
            name: { type: string }
            tags: { type: array, items: { type: string } }
            radius_m: { type: number }
            linger_s: { type: number }
            exit_margin_m: { type: number }
            crossings: { type: boolean }
            linger_when_silent: { type: boolean }
            effective_at: { $ref: "#/components/schemas/Time" }
    Edit:
      type: object
      required: [edit, changed, unchanged, warnings]
      properties:
        edit: { type: string, description: "For /v1/edits/{id}." }
        changed: { type: integer }
        unchanged: { type: integer }
        revision: { type: integer, description: "The zone's, after a PUT." }
        warnings: { type: array, items: { type: string } }
    Alert:
      type: object
      required: [id, type, operator, device, zone, revision, episode, epoch, seq, decided_seq, time, lat, lon, cause]
      properties:
        id: { type: string, pattern: "^[0-9a-f]{32}$" }
        type: { enum: [enter, exit, linger] }
        operator: { type: string }
        device: { type: string }
        zone: { type: string }
        revision: { type: integer }
        episode: { type: string }
        epoch: { type: integer }
        seq: { type: integer }
        decided_seq: { type: integer }
        time: { $ref: "#/components/schemas/Time" }
        lat: { type: number }
        lon: { type: number }
        cause: { enum: [movement, zone_edit, retired] }
        entered_at: { $ref: "#/components/schemas/Time" }
        last_inside_at: { $ref: "#/components/schemas/Time" }
        dwell_s: { type: number }
        unobserved_s: { type: number }
        noise_m: { type: integer, description: "An exit's margin was the wider of this and the zone's." }
        first_seen: { const: true }
        presumed: { const: true }
        late: { const: true }
        crossed: { const: true }
    Visit:
      type: object
      required: [operator, device, zone, revision, episode, entered_at, last_inside_at, dwell_s, unobserved_s]
      properties:
        operator: { type: string }
        device: { type: string }
        zone: { type: string }
        revision: { type: integer }
        episode: { type: string }
        entered_at: { $ref: "#/components/schemas/Time" }
        exited_at: { $ref: "#/components/schemas/Time", description: Absent while the device is inside. }
        last_inside_at: { $ref: "#/components/schemas/Time" }
        dwell_s: { type: number }
        unobserved_s: { type: number }
        amended: { type: boolean, description: A late backlog gave it truer times than its alerts have. }
        late: { type: boolean }
        presumed: { type: boolean }
        crossed: { type: boolean }
    NewSink:
      type: object
      properties:
        type: { enum: [webhook, kafka], default: webhook }
        url: { type: string }
        batch: { type: integer, minimum: 1, maximum: 1000, description: Without it each alert is a request's whole body. }
        concurrency: { type: integer, minimum: 1, maximum: 512, default: 32, description: Requests open from each node. }
        brokers: { type: string }
        topic: { type: string }
        tls: { type: boolean }
        ca: { type: string, description: "PEM certificates to trust, in place of the JVM's" }
        sasl: { enum: [PLAIN, SCRAM-SHA-256, SCRAM-SHA-512] }
        username: { type: string, writeOnly: true }
        password: { type: string, writeOnly: true }
        types: { type: array, items: { enum: [enter, exit, linger] } }
        causes: { type: array, items: { enum: [movement, zone_edit, retired] } }
        zones: { type: array, items: { type: string } }
        tags: { type: array, items: { type: string } }
        devices: { type: array, items: { type: string } }
        from: { type: string, default: now, writeOnly: true, description: "A feed cursor, a time, start or now." }
    Sink:
      allOf:
        - $ref: "#/components/schemas/NewSink"
      properties:
        id: { type: string }
        operator: { type: string }
        secret: { type: string, description: Only when a webhook is added. }
        paused: { type: string, description: Why nothing is being sent. }
        status:
          type: object
          properties:
            lag_s: { type: number, description: The age of the oldest undelivered alert. }
            error: { type: string }
            partial: { const: true, description: Some shard's owner did not report. }
    Retention:
      type: object
      properties:
        positions_s: { type: integer, minimum: 1 }
        alerts_s: { type: integer, minimum: 1 }
        max_bytes: { type: integer, minimum: 1 }
        spool_bytes: { type: integer, minimum: 1, default: 1073741824 }
    Place:
      type: object
      description: A device's last believed position.
      required: [device, epoch, seq, time, lat, lon, moving, exit_margin_m]
      properties:
        device: { type: string }
        epoch: { type: integer }
        seq: { type: integer }
        time: { $ref: "#/components/schemas/Time" }
        lat: { type: number }
        lon: { type: number }
        moving: { type: boolean }
        exit_margin_m: { type: number }
    Device:
      type: object
      required: [operator, device, zones, waits, held, late]
      properties:
        operator: { type: string }
        device: { type: string }
        position: { $ref: "#/components/schemas/Place" }
        zones:
          type: array
          items:
            type: object
            properties:
              zone: { type: string }
              revision: { type: integer }
              episode: { type: string }
              entered_at: { $ref: "#/components/schemas/Time" }
              last_inside_at: { $ref: "#/components/schemas/Time" }
              lingered: { type: boolean }
        waits:
          type: array
          items:
            type: object
            required: [reason, detail]
            properties:
              reason: { enum: [first_heard, small_gap, outage, possible_glitch, counter, time, late_backlog, zone_edit, near_edge, turn, set_aside] }
              detail: { type: string }
              ends_in_s: { type: number }
        held: { type: integer, description: Positions saved and not yet judged. }
        late: { type: integer, description: Positions that came after their wait. }
        keeps_time: { type: boolean }
        usual_interval_s: { type: number }
    Key:
      type: object
      required: [id, scopes]
      properties:
        id: { type: string }
        operator: { type: string, description: Absent for the admin key. }
        scopes: { type: array, items: { enum: [send, read, manage, admin] } }
        label: { type: string }
        created_at: { $ref: "#/components/schemas/Time" }
        key: { type: string }
    Operator:
      type: object
      required: [name, strict]
      properties:
        name: { type: string }
        strict: { type: boolean }
        zones: { type: integer, description: "How many it has, without deleted ones." }
        key: { type: string }
