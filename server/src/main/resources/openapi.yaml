openapi: 3.1.0
info:
  title: waypost
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Geofence alerts from positions. Any node takes any request. An operator's key acts for that operator, within its
    scopes. The admin key acts for `operator`, else for `default`, or for all operators where a request says so.
    A query parameter that a request does not list is a 400, and so is a repeat of one that is no array. Trackers may send any.
    A query that names an operator or a zone that never existed is a 404, and one whose period ends before it begins is a 400.
    A cursor from beyond what a restore brought back is a 410, with `backup_taken_at`.
    Errors are RFC 9457 problem documents. After a 429 or 503, wait for `Retry-After` and send the whole request again.
    A change takes effect once for all its tries that have the same random `Idempotency-Key` header. Positions need none.
    Each answer is described in its JSON form, so that a generated client has one type for it. Where `format` offers CSV, lines or
    a stream of events, read the body as text.
servers:
  - url: http://127.0.0.1:7400
security:
  - key: []
tags:
  - { name: positions, description: What devices report. }
  - { name: alerts, description: "The log of enters, exits and lingers." }
  - { name: zones, description: "Zones, their revisions and the progress of edits." }
  - { name: devices, description: Where devices are now. }
  - { name: groups, description: Groups of devices. }
  - { name: visits, description: "Stays in zones, with their dwell." }
  - { name: sinks, description: Delivery of alerts to webhooks and Kafka. }
  - { name: keys, description: Keys and their scopes. }
  - { name: operators, description: "Operators, their rules and their limits." }
  - { name: trackers, description: "The protocols of trackers, and Kafka sources." }
  - { name: storage, description: "Retention, erasure and backups." }
  - { name: cluster, description: "Nodes, health and metrics." }
paths:
  /v1/positions:
    post:
      operationId: sendPositions
      tags: [positions]
      summary: Save positions
      description: The content decides the format, and one position needs no array. The body may be gzipped or deflated, and may hold 32 MiB unpacked.
      security: [key: [send]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - { name: device, in: query, schema: { type: string }, description: For rows that name none. }
        - { name: exact_ids, in: query, schema: { type: boolean }, description: "Take the device ids of CSV and GPX letter for letter, as those of JSON are." }
        - { name: history, in: query, schema: { type: boolean }, description: "Only save the rows, for recomputing. They may be of any age and in any order, need a `time`, and raise no alert." }
      requestBody:
        required: true
        content:
          application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Position" } } }
          application/x-ndjson: { schema: { $ref: "#/components/schemas/Position" } }
          text/csv: { schema: { type: string } }
          application/gpx+xml: { schema: { type: string } }
      responses:
        "200":
          description: Every row is saved, except those listed. If all are malformed, the status is 400.
          content: { application/json: { schema: { $ref: "#/components/schemas/SaveResult" } } }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: listPositions
      tags: [positions]
      summary: Read saved positions
      description: CSV comes whole unless `limit` is given. The admin key with no operator reads all.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/device"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/partial"
        - { name: format, in: query, required: true, schema: { type: string, enum: [json, csv] }, description: "Without it, `Accept` decides, and else it is CSV." }
        - { name: history, in: query, schema: { type: boolean }, description: "For CSV: adds the columns that begin with `cluster_` and the rows of retirements and reclassifications, which `waypost replay` needs." }
        - $ref: "#/components/parameters/historyLimit"
        - $ref: "#/components/parameters/page"
      responses:
        "200":
          description: Each device's positions, in order of arrival.
          headers:
            Next-Cursor: { $ref: "#/components/headers/NextCursor" }
            Complete-From: { $ref: "#/components/headers/CompleteFrom" }
          content: { application/json: { schema: { $ref: "#/components/schemas/PositionPage" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/alerts:
    get:
      operationId: listAlerts
      tags: [alerts]
      summary: Read the alert log
      description: The admin key with no operator reads all. A cursor that retention has passed gets 410, as does one from beyond what a restore brought back.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - name: cursor
          in: query
          schema: { type: string, default: start }
          description: From an earlier answer; or `start`, `now`, or a time in ISO 8601.
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 30000, default: 1000 } }
        - name: wait
          in: query
          schema: { type: integer, format: int64, minimum: 0, maximum: 60, default: 0 }
          description: Seconds to wait for a first alert.
        - { name: device, in: query, schema: { type: array, items: { type: string } }, description: "Only these devices, of one operator." }
        - name: types
          in: query
          schema: { type: array, items: { type: string, enum: [enter, exit, linger, speeding, silent, resumed] } }
          description: Repeated, or with commas. With none, the first three.
        - { name: hours, in: query, schema: { type: string, enum: [in, out] }, description: "Only alerts in, or out of, opening hours. A zone with none, or a doubtful time, passes both." }
        - $ref: "#/components/parameters/group"
        - { name: format, in: query, schema: { type: string, enum: [json, sse] }, description: Overrides `Accept`. }
        - { name: Last-Event-ID, in: header, schema: { type: string }, description: Overrides `cursor` for events. }
        - $ref: "#/components/parameters/include"
      responses:
        "200":
          description: A page; or with `format=sse` an endless `text/event-stream`, whose data are alerts and whose ids are cursors. An event of type `cursor` has only an id.
          content: { application/json: { schema: { $ref: "#/components/schemas/AlertPage" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones:
    parameters:
      - $ref: "#/components/parameters/operator"
    post:
      operationId: saveZones
      tags: [zones]
      summary: Save many zones, all or none
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        description: A Feature, a FeatureCollection or one Feature a line; or KML or CSV. It may be gzipped.
        content:
          application/geo+json: { schema: { $ref: "#/components/schemas/ZoneCollection" } }
          application/x-ndjson: { schema: { $ref: "#/components/schemas/Zone" } }
          application/vnd.google-earth.kml+xml: { schema: { type: string } }
          text/csv: { schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: listZones
      tags: [zones]
      summary: Export zones
      description: The admin key with no operator reads all.
      security: [key: [read]]
      parameters:
        - { name: format, in: query, required: true, schema: { type: string, enum: [geojson, ndjson] }, description: "Without it, `ndjson`: one Feature a line." }
        - $ref: "#/components/parameters/bbox"
        - { name: contains, in: query, schema: { type: string }, description: "longitude,latitude in degrees. Only the zones in force that contain this point, with no margin." }
        - { name: search, in: query, schema: { type: string }, description: "Text in the id or name, whatever its case and accents." }
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1 } }
        - { name: history, in: query, schema: { type: boolean }, description: "Every revision of every zone, with `edit`, `edited_at` and `edited_by`." }
      responses:
        "200":
          description: The zones.
          content: { application/geo+json: { schema: { $ref: "#/components/schemas/ZoneCollection" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    put:
      operationId: saveZone
      tags: [zones]
      summary: Save one zone
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - { name: If-None-Match, in: header, schema: { type: string }, description: "With *, only if there is no such zone." }
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/geo+json: { schema: { $ref: "#/components/schemas/Zone" } } }
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getZone
      tags: [zones]
      summary: Read one zone
      security: [key: [read]]
      parameters:
        - { name: revision, in: query, schema: { type: integer, format: int64, minimum: 1 }, description: An earlier revision. }
      responses:
        "200":
          description: The revision in force, with those that are pending. Its ETag is the last revision that was saved.
          content: { application/geo+json: { schema: { $ref: "#/components/schemas/Zone" } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteZone
      tags: [zones]
      summary: Delete a zone, closing every open episode
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - { name: effective_at, in: query, schema: { type: string, format: date-time } }
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}/pending:
    delete:
      operationId: cancelPendingRevisions
      tags: [zones]
      summary: Cancel the revisions that have yet to take effect
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/InForce" }
        "202": { $ref: "#/components/responses/NotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}/revisions:
    get:
      operationId: listRevisions
      tags: [zones]
      summary: Read every revision of a zone
      security: [key: [read]]
      parameters:
        - { name: brief, in: query, schema: { type: boolean }, description: "In place of each Feature, only its number, edit and dates, and whether it `deletes`." }
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: Oldest first, deletions included. Each is a Feature, unless it is `brief`.
          content: { application/json: { schema: { $ref: "#/components/schemas/RevisionList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/zones/{id}/devices:
    get:
      operationId: listOccupants
      tags: [zones]
      summary: Who is in a zone
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/allOperators"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/historyLimit"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/include"
      responses:
        "200":
          description: The open visits. CSV comes whole unless `limit` is given.
          headers: { Next-Cursor: { $ref: "#/components/headers/NextCursor" } }
          content: { application/json: { schema: { $ref: "#/components/schemas/OccupantPage" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/edits/{id}:
    get:
      operationId: getEdit
      tags: [zones]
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
      operationId: reclassify
      tags: [zones]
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
      operationId: listDevices
      tags: [devices]
      summary: The devices in a box, or nearest to a point
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/bbox"
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 10000, default: 1000 } }
        - name: near
          in: query
          schema: { type: string }
          description: longitude,latitude in degrees. Gives one page, the nearest first. `limit` is then 10 unless given, and 1,000 at most.
        - $ref: "#/components/parameters/page"
      responses:
        "200":
          description: A page, which is an even sample. If `more` is true, `next` leads to the rest.
          content: { application/json: { schema: { $ref: "#/components/schemas/DevicePage" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices/{id}:
    delete:
      operationId: retireDevice
      tags: [devices]
      summary: Retire a device. Its open episodes close, and its history stays
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
        - { name: erase, in: query, schema: { type: boolean }, description: "Only false. `POST /v1/erasures` erases its history." }
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/Retirement" }
        "202": { $ref: "#/components/responses/Retirement" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getDevice
      tags: [devices]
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
      operationId: listVisits
      tags: [visits]
      summary: Stays that overlap a period, with their dwell
      description: JSON by default. CSV comes whole unless `limit` is given.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/visitZone"
        - $ref: "#/components/parameters/episode"
        - $ref: "#/components/parameters/visitTag"
        - $ref: "#/components/parameters/minDwell"
        - $ref: "#/components/parameters/exitedFrom"
        - $ref: "#/components/parameters/exitedTo"
        - $ref: "#/components/parameters/joinGap"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/allOperators"
        - { name: recomputation, in: query, schema: { type: string }, description: "List what this recomputation would change instead, each visit with its `change`." }
        - $ref: "#/components/parameters/device"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/historyLimit"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/include"
      responses:
        "200":
          description: Finished and open visits.
          headers:
            Next-Cursor: { $ref: "#/components/headers/NextCursor" }
            Complete-From: { $ref: "#/components/headers/CompleteFrom" }
          content: { application/json: { schema: { $ref: "#/components/schemas/VisitPage" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/visits/totals:
    get:
      operationId: totalVisits
      tags: [visits]
      summary: Add up the closed visits that the same filters list
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - { name: by, in: query, required: true, schema: { type: string }, description: "`zone`, `device` or `property.NAME`." }
        - { name: free_s, in: query, schema: { type: integer, format: int64, minimum: 0, default: 0 }, description: What `over_s` leaves out of each visit. }
        - { name: hours, in: query, schema: { type: string, enum: [in, out] }, description: "For `over_s`, count only the time in, or out of, opening hours. A zone with none counts whole." }
        - $ref: "#/components/parameters/visitZone"
        - $ref: "#/components/parameters/episode"
        - $ref: "#/components/parameters/visitTag"
        - $ref: "#/components/parameters/minDwell"
        - $ref: "#/components/parameters/exitedFrom"
        - $ref: "#/components/parameters/exitedTo"
        - $ref: "#/components/parameters/joinGap"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/allOperators"
        - $ref: "#/components/parameters/device"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: One row for each operator and key, in their order.
          headers:
            Complete-From: { $ref: "#/components/headers/CompleteFrom" }
          content: { application/json: { schema: { $ref: "#/components/schemas/TotalList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/visits/changes:
    get:
      operationId: listVisitChanges
      tags: [visits]
      summary: Each visit when it closes, and whenever it changes afterwards
      description: Each episode and version comes once. The admin key with no operator reads all. A cursor that retention has passed gets 410, as does one from beyond what a restore brought back.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - name: cursor
          in: query
          schema: { type: string, default: start }
          description: From an earlier answer of this feed; or `start`, `now`, or a time in ISO 8601.
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 30000, default: 1000 } }
        - { name: wait, in: query, schema: { type: integer, format: int64, minimum: 0, maximum: 60, default: 0 }, description: Seconds to wait for a first change. }
        - $ref: "#/components/parameters/include"
      responses:
        "200":
          description: A page.
          content: { application/json: { schema: { $ref: "#/components/schemas/VisitChangePage" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recomputations:
    parameters:
      - $ref: "#/components/parameters/operator"
    post:
      operationId: startRecomputation
      tags: [visits]
      summary: Judge a past period again, by the zones' history as it is now
      description: No visit changes until it is applied. A period whose positions, visits or zones are not all kept gets 410, with `complete_from`. An unknown zone or device gets 404.
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RecomputationRequest" } } }
      responses:
        "201": { $ref: "#/components/responses/OneRecomputation" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: listRecomputations
      tags: [visits]
      summary: List the recomputations of the last week
      security: [key: [read]]
      responses:
        "200":
          description: Oldest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/RecomputationList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recomputations/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
      - $ref: "#/components/parameters/operator"
    get:
      operationId: getRecomputation
      tags: [visits]
      summary: How far a recomputation has got
      security: [key: [read]]
      responses:
        "200": { $ref: "#/components/responses/OneRecomputation" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeRecomputation
      tags: [visits]
      summary: Stop and forget a recomputation. What it has applied stays
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": { description: Removed. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recomputations/{id}/apply:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
      - $ref: "#/components/parameters/operator"
    post:
      operationId: applyRecomputation
      tags: [visits]
      summary: Make its differences the visits, and announce them in the feed of changes
      description: The status is 202 if that goes on for more than 5 s. Applying it again changes nothing.
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/OneRecomputation" }
        "202": { $ref: "#/components/responses/OneRecomputation" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/settled:
    get:
      operationId: getSettled
      tags: [positions]
      summary: Whether every saved position has been judged, and every visit corrected
      description: The admin key with no operator asks about all.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - { name: unjudged_s, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 86400 }, description: "Adds `unjudged`, for so many seconds back." }
      responses:
        "200":
          description: With the number of devices whose positions still wait.
          content: { application/json: { schema: { $ref: "#/components/schemas/Settled" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys:
    parameters:
      - $ref: "#/components/parameters/operator"
    post:
      operationId: createKey
      tags: [keys]
      summary: Make a key
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/KeyRequest" } } }
      responses:
        "201": { $ref: "#/components/responses/Key" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: listKeys
      tags: [keys]
      summary: List live keys
      security: [key: [manage]]
      responses:
        "200":
          description: The admin key with no operator lists all.
          content: { application/json: { schema: { $ref: "#/components/schemas/KeyList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/self:
    get:
      operationId: getOwnKey
      tags: [keys]
      summary: The asking key's operator and scopes
      responses:
        "200": { $ref: "#/components/responses/Key" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/admin:
    post:
      operationId: replaceAdminKey
      tags: [keys]
      summary: Revoke the admin key and get a new one
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "201":
          description: The new key. Each node also writes it to `admin.key` in its data folder.
          content: { application/json: { schema: { $ref: "#/components/schemas/AdminKey" } } }
        "202":
          description: The same, but most nodes of some group have not confirmed that the old key is revoked.
          content: { application/json: { schema: { $ref: "#/components/schemas/AdminKey" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/{id}:
    delete:
      operationId: revokeKey
      tags: [keys]
      summary: Revoke a key
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": { description: "Revoked. A 409 means that it is stored, but most nodes of some group have not confirmed it." }
        default: { $ref: "#/components/responses/Problem" }
  /v1/operators:
    post:
      operationId: createOperator
      tags: [operators]
      summary: Create an operator and a key for it
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/OperatorRequest" } } }
      responses:
        "201": { $ref: "#/components/responses/Operator" }
        "200": { $ref: "#/components/responses/Operator" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: listOperators
      tags: [operators]
      summary: List the operators that have settings, zones or positions
      security: [key: [admin]]
      responses:
        "200":
          description: By name.
          content: { application/json: { schema: { $ref: "#/components/schemas/OperatorList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/operators/{name}:
    delete:
      operationId: eraseOperator
      tags: [operators]
      summary: Erase an operator's history, and remove its keys, sinks, sources, limits and zones
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "202": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getOperator
      tags: [operators]
      summary: An operator's rules
      description: One that has never been used gets 404.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200": { $ref: "#/components/responses/Operator" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: setOperatorRules
      tags: [operators]
      summary: Change an operator's rules
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/OperatorRules" } } }
      responses:
        "200": { $ref: "#/components/responses/Operator" }
        "202": { $ref: "#/components/responses/Operator" }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      operationId: changeOperator
      tags: [operators]
      summary: Set an operator's default accuracy, silence and outage wait
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/OperatorChanges" } } }
      responses:
        "200": { $ref: "#/components/responses/Operator" }
        "202": { $ref: "#/components/responses/Operator" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/operators/{name}/limits:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      operationId: getLimits
      tags: [operators]
      summary: An operator's limits, and how much of each it has used
      security: [key: [read]]
      responses:
        "200":
          description: The limits by name. `refused` says why this node refuses its positions, if it does.
          content: { application/json: { schema: { $ref: "#/components/schemas/OperatorLimits" } } }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      operationId: setLimits
      tags: [operators]
      summary: Set some of an operator's limits. Null brings a default back
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/LimitChanges" } } }
      responses:
        "204": { description: Saved. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/osmand:
    get:
      operationId: getOsmand
      tags: [trackers]
      summary: Save a position in the OsmAnd protocol
      description: Its fields come in the query, as a form, or as JSON. A fix that names no device gets 400.
      security: [key: [send]]
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: postOsmand
      tags: [trackers]
      summary: The same, with the fields in the body
      security: [key: [send]]
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/osmand/{key}:
    parameters:
      - { name: key, in: path, required: true, schema: { type: string }, description: A key with the send scope. }
    get:
      operationId: getOsmandWithKey
      tags: [trackers]
      summary: The same, for trackers that cannot set a header
      security: []
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: postOsmandWithKey
      tags: [trackers]
      summary: The same, with the fields in the body
      security: []
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/traccar:
    post:
      operationId: postTraccar
      tags: [trackers]
      summary: Save a position that Traccar forwards as JSON
      security: [key: [send]]
      requestBody: { required: true, content: { application/json: { schema: { type: object, additionalProperties: true } } } }
      responses:
        "200": { $ref: "#/components/responses/Tracked" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/malformed:
    get:
      operationId: listMalformed
      tags: [trackers]
      summary: The recent messages that were acknowledged though they could not be read, newest first
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One item for each sender and cause. The admin key with no operator gets every operator's.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/MalformedList" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/groups:
    get:
      operationId: listGroups
      tags: [groups]
      summary: List groups of devices, with their sizes
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: The groups.
          content: { application/json: { schema: { $ref: "#/components/schemas/GroupList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/groups/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
      - $ref: "#/components/parameters/operator"
    get:
      operationId: getGroup
      tags: [groups]
      summary: One group, with its devices
      security: [key: [read]]
      responses:
        "200": { $ref: "#/components/responses/Group" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: putGroup
      tags: [groups]
      summary: "Make a group, or replace all of its devices"
      security: [key: [manage]]
      parameters:
        - { name: If-None-Match, in: header, schema: { type: string }, description: "With *, only if there is no such group." }
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/GroupRequest" } } }
      responses:
        "200": { $ref: "#/components/responses/Group" }
        "202": { $ref: "#/components/responses/GroupNotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      operationId: patchGroup
      tags: [groups]
      summary: Add and remove devices
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/GroupChanges" } } }
      responses:
        "200": { $ref: "#/components/responses/Group" }
        "202": { $ref: "#/components/responses/GroupNotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteGroup
      tags: [groups]
      summary: Delete a group. One that a sink uses gets 409
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/Group" }
        "202": { $ref: "#/components/responses/GroupNotYetInForce" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks:
    post:
      operationId: addSink
      tags: [sinks]
      summary: Add a sink. The key needs `read` too, and a Kafka sink the admin key
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/allOperators"
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SinkRequest" } } }
      responses:
        "201": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: listSinks
      tags: [sinks]
      summary: List sinks, with their status
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: The sinks.
          content: { application/json: { schema: { $ref: "#/components/schemas/SinkList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    get:
      operationId: getSink
      tags: [sinks]
      summary: One sink, with its status
      security: [key: [manage]]
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeSink
      tags: [sinks]
      summary: Remove a sink
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": { description: Removed. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/pause:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    post:
      operationId: pauseSink
      tags: [sinks]
      summary: Stop sending, and miss nothing
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/resume:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    post:
      operationId: resumeSink
      tags: [sinks]
      summary: Carry on from where it stopped
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/redeliver:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    post:
      operationId: redeliver
      tags: [sinks]
      summary: Move a sink to a cursor, and resume it
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Redelivery" } } }
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/secret:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    post:
      operationId: rotateSecret
      tags: [sinks]
      summary: Give a webhook a new secret, which only this answer shows
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/SecretChange" } } }
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sinks/{id}/headers:
    parameters:
      - $ref: "#/components/parameters/id"
      - $ref: "#/components/parameters/operator"
    put:
      operationId: setHeaders
      tags: [sinks]
      summary: Replace all of a webhook's headers
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/HeaderChange" } } }
      responses:
        "200": { $ref: "#/components/responses/Sink" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/erasures:
    post:
      operationId: eraseDevice
      tags: [storage]
      summary: Erase a device's positions of a period, and every visit that overlaps it with its alerts
      description: From the answer on, none of it can be read. It cannot be undone.
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ErasureRequest" } } }
      responses:
        "202": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: listErasures
      tags: [storage]
      summary: Every erasure that was ever ordered, the oldest first
      description: The admin key with no operator lists all.
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: The erasures.
          content: { application/json: { schema: { $ref: "#/components/schemas/ErasureList" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/erasures/count:
    get:
      operationId: countErasures
      tags: [storage]
      summary: How many erasures were ever ordered, and how many of them are not done
      description: The console drops the alerts that it holds when this changes.
      security: [key: [read]]
      parameters:
        - $ref: "#/components/parameters/operator"
      responses:
        "200":
          description: The counts.
          content: { application/json: { schema: { $ref: "#/components/schemas/ErasureCount" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/erasures/{id}:
    get:
      operationId: getErasure
      tags: [storage]
      summary: An erasure, with the nodes whose files it has yet to leave
      security: [key: [manage]]
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/operator"
      responses:
        "200": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/retention:
    get:
      operationId: getRetention
      tags: [storage]
      summary: How much history is kept
      security: [key: [read]]
      responses:
        "200":
          description: The limits.
          content: { application/json: { schema: { $ref: "#/components/schemas/Retention" } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: setRetention
      tags: [storage]
      summary: Replace the limits. One left out is no limit, but the spool then has 1 GiB
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Retention" } } }
      responses:
        "200":
          description: The limits.
          content: { application/json: { schema: { $ref: "#/components/schemas/Retention" } } }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      operationId: changeRetention
      tags: [storage]
      summary: Change only the limits that are given. A null takes one away
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, description: Any members of a Retention. } } }
      responses:
        "200":
          description: The limits.
          content: { application/json: { schema: { $ref: "#/components/schemas/Retention" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/copies:
    post:
      operationId: takeCopy
      tags: [storage]
      summary: Have the shard with a slot copied, for a backup
      security: [key: [admin]]
      parameters:
        - { name: slot, in: query, schema: { type: integer, format: int64, minimum: 0, maximum: 65535 } }
      responses:
        "201": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/copies/{node}/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
      - { name: node, in: path, required: true, schema: { type: string } }
    delete:
      operationId: releaseCopy
      tags: [storage]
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
      operationId: readCopy
      tags: [storage]
      summary: A copy's state, or one of its segments
      security: [key: [admin]]
      responses:
        "200": { description: The bytes., content: { application/octet-stream: { schema: { type: string, format: binary } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/copies/{node}/{id}/{file}/loss:
    parameters:
      - $ref: "#/components/parameters/id"
      - { name: node, in: path, required: true, schema: { type: string } }
      - { name: file, in: path, required: true, schema: { type: string } }
    get:
      operationId: checkCopyFile
      tags: [storage]
      summary: Whether a copy's segment is damaged or missing in the archive
      security: [key: [admin]]
      responses:
        "200": { description: The answer., content: { application/json: { schema: { $ref: "#/components/schemas/FileLoss" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/catalog:
    get:
      operationId: readCatalog
      tags: [storage]
      summary: The records of the zone catalog
      security: [key: [admin]]
      parameters:
        - { name: after, in: query, description: "An earlier answer's `Catalog-End`.", schema: { type: string } }
      responses:
        "200":
          description: The bytes.
          headers:
            Catalog-End: { description: Where they end., schema: { type: string } }
            Catalog-After: { description: "Repeats `after` if they go on from there. Otherwise they are the whole catalog.", schema: { type: string } }
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/tables:
    get:
      operationId: readTables
      tags: [storage]
      summary: Keys, sinks and retention, as a backup keeps them
      security: [key: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backup/latest:
    put:
      operationId: noteBackup
      tags: [storage]
      summary: Say that a backup has finished, for the metric of its age
      security: [key: [admin]]
      parameters:
        - { name: took_s, in: query, description: How long ago it began., schema: { type: integer, format: int64, minimum: 0, maximum: 2147483647 } }
        - { name: every_s, in: query, description: How often it repeats., schema: { type: integer, format: int64, minimum: 0, maximum: 2147483647 } }
      responses:
        "204": { description: Noted. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sources:
    get:
      operationId: listSources
      tags: [trackers]
      summary: List Kafka sources, with their last failure and the least and most records that they have lost
      security: [key: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sources/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      operationId: saveSource
      tags: [trackers]
      summary: Read positions from a Kafka topic. Saving it again clears its record of losses
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/operator"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SourceRequest" } } }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeSource
      tags: [trackers]
      summary: Stop reading a topic
      security: [key: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": { description: Removed. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [cluster]
      summary: The state of every node and shard, and what needs attention
      security: [key: [admin]]
      responses:
        "200":
          description: The status.
          content: { application/json: { schema: { $ref: "#/components/schemas/ClusterStatus" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/activity:
    get:
      operationId: getActivity
      tags: [cluster]
      summary: Each node's running totals of positions, alerts and CPU, and its slowest recent save
      security: [key: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/nodes/{node}:
    post:
      operationId: setNodeState
      tags: [cluster]
      summary: Drain a node, remove it, or make it active again
      security: [key: [admin]]
      parameters:
        - { name: node, in: path, required: true, schema: { type: string }, description: Its id or address. }
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NodeChange" } } }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/waits/{name}/confirm:
    post:
      operationId: confirmWait
      tags: [cluster]
      summary: Give an administrator's word on what the cluster cannot know
      description: In the answer, `ended` says whether anything waited for it.
      security: [key: [admin]]
      parameters:
        - { name: name, in: path, required: true, schema: { type: string }, description: From the status's `waits`. }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/override:
    post:
      operationId: overrideQuorum
      tags: [cluster]
      summary: Restart groups that have lost their quorum, accepting the loss of data
      description: Without `confirm`, it only lists the steps.
      security: [key: [admin]]
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/Consent" } } }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /healthz:
    get:
      operationId: getHealth
      tags: [cluster]
      summary: Whether the process answers
      security: []
      responses:
        "200": { $ref: "#/components/responses/Object" }
    head:
      operationId: headHealth
      tags: [cluster]
      summary: The same, with no body
      security: []
      responses:
        "200": { description: It answers. }
  /readyz:
    get:
      operationId: getReadiness
      tags: [cluster]
      summary: Whether the node is current and in touch with its cluster
      security: []
      responses:
        "200": { $ref: "#/components/responses/Object" }
        "503": { $ref: "#/components/responses/Problem" }
    head:
      operationId: headReadiness
      tags: [cluster]
      summary: The same, with no body
      security: []
      responses:
        "200": { description: It is ready. }
        "503": { description: It is not. }
  /metrics:
    get:
      operationId: getMetrics
      tags: [cluster]
      summary: The node's metrics, for Prometheus
      description: They need no key, and name operators only to the admin key.
      security: []
      responses:
        "200": { description: The text exposition format., content: { text/plain: { schema: { type: string } } } }
components:
  securitySchemes:
    key: { type: http, scheme: bearer }
  parameters:
    visitZone: { name: zone, in: query, schema: { type: string }, description: "One that never existed gets 404, but a deleted one does not." }
    episode: { name: episode, in: query, schema: { type: string }, description: Only this visit. It is found much sooner with its device or zone. }
    visitTag: { name: tag, in: query, schema: { type: array, items: { type: string } }, description: Only zones that had one of these when the stay ended. }
    minDwell: { name: min_dwell_s, in: query, schema: { type: integer, format: int64, minimum: 0 } }
    exitedFrom: { name: exited_from, in: query, schema: { type: string }, description: "Only stays that ended at this time or date, or later." }
    exitedTo: { name: exited_to, in: query, schema: { type: string }, description: Only stays that ended before this time or date. }
    joinGap: { name: join_gap_s, in: query, schema: { type: integer, format: int64, minimum: 0, maximum: 2678400 }, description: "Joins one device's visits to one zone that are at most so far apart, before the filters of time and dwell." }
    group: { name: group, in: query, schema: { type: array, items: { type: string } }, description: "Only the devices of these groups. The feed goes by the members when each alert was logged, and other lists by today's." }
    allOperators: { name: all_operators, in: query, schema: { type: boolean }, description: "Covers every operator, later ones too. Needs the admin key." }
    operator: { name: operator, in: query, schema: { type: string }, description: "Whom the admin key acts for. Saving positions, zones, a key, a sink or a source makes a new one. Anything else gets 404 if it has never been used." }
    id: { name: id, in: path, required: true, schema: { type: string } }
    name: { name: name, in: path, required: true, schema: { type: string } }
    device: { name: device, in: query, schema: { type: string } }
    from: { name: from, in: query, schema: { type: string }, description: "A time, or a date in UTC; inclusive." }
    to: { name: to, in: query, schema: { type: string }, description: "A time, or a date in UTC; exclusive." }
    partial: { name: partial, in: query, schema: { type: boolean }, description: "Give what is left of a period that retention has cut into, and not a 410." }
    format: { name: format, in: query, schema: { type: string, enum: [json, csv] }, description: Overrides `Accept`. }
    historyLimit: { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 50000 }, description: "For JSON, 1,000 by default." }
    page: { name: cursor, in: query, schema: { type: string }, description: "The last page's `next`. One from before a restore gets 410." }
    bbox: { name: bbox, in: query, schema: { type: string }, description: "west,south,east,north in degrees. It may cross the antimeridian." }
    ifMatch: { name: If-Match, in: header, schema: { type: string }, description: "The revision that the zone must be at, or *. Otherwise 412." }
    include: { name: include, in: query, schema: { type: string, enum: [zone] }, description: "Adds `zone_properties`, as of each item's revision; for a delete, as they were until then." }
    idempotencyKey: { name: Idempotency-Key, in: header, schema: { type: string }, description: "Random text, the same for every try of one change, which then takes effect once." }
  headers:
    NextCursor: { schema: { $ref: "#/components/schemas/Next" } }
    CompleteFrom: { schema: { $ref: "#/components/schemas/CompleteFrom" } }
  responses:
    Erasure:
      description: The erasure.
      content: { application/json: { schema: { $ref: "#/components/schemas/Erasure" } } }
    OneRecomputation:
      description: The recomputation as it is now.
      content: { application/json: { schema: { $ref: "#/components/schemas/Recomputation" } } }
    Problem:
      description: A refusal. A client whose `Accept` starts with text/plain gets the detail alone.
      headers: { Retry-After: { schema: { type: integer, format: int64 }, description: "Seconds, with 429 and 503." } }
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Object:
      description: A JSON object.
      content: { application/json: { schema: { type: object, additionalProperties: true } } }
    Group:
      description: The group. Only `GET` gives its devices.
      content: { application/json: { schema: { $ref: "#/components/schemas/Group" } } }
    GroupNotYetInForce:
      description: "The change is saved, but some shard has yet to go by it."
      content: { application/json: { schema: { $ref: "#/components/schemas/Group" } } }
    Sink:
      description: The sink.
      content: { application/json: { schema: { $ref: "#/components/schemas/Sink" } } }
    InForce:
      description: Saved, and in force on every shard.
      content: { application/json: { schema: { $ref: "#/components/schemas/Edit" } } }
    NotYetInForce:
      description: Saved; some shard has yet to learn of it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Edit" } } }
    EditStatus:
      description: The devices that the edit has given an alert, and those that it still waits for.
      content: { application/json: { schema: { $ref: "#/components/schemas/EditStatus" } } }
    Key:
      description: The key. Its text is shown only when it is made.
      content: { application/json: { schema: { $ref: "#/components/schemas/Key" } } }
    Operator:
      description: The operator. Creating one that exists, with the same rules, gives it another key.
      content: { application/json: { schema: { $ref: "#/components/schemas/Operator" } } }
    Retirement:
      description: It is retired (200), or will be once its operator's saved positions are judged (202).
      content: { application/json: { schema: { $ref: "#/components/schemas/Retirement" } } }
    Tracked:
      description: Saved. A fix that cannot be read is listed, not refused, since trackers would repeat it for ever.
      content: { application/json: { schema: { $ref: "#/components/schemas/Tracked" } } }
  schemas:
    FileLoss:
      type: object
      required: [lost]
      properties:
        lost: { type: boolean }
    MalformedList:
      type: object
      required: [malformed]
      properties:
        malformed: { type: array, items: { $ref: "#/components/schemas/MalformedMessage" } }
    MalformedMessage:
      type: object
      required: [way, sender, cause, message, count, first_at, last_at]
      properties:
        operator: { type: string, description: Absent if the sender's rows name their own. }
        way: { type: string, description: "`mqtt`, `kafka`, `osmand`, `traccar` or `http`." }
        sender: { type: string, description: "The MQTT topic, the source's name, or the key's id." }
        cause: { type: string }
        message: { type: string, description: The first 400 characters of the latest such message. }
        count: { type: integer, format: int64 }
        first_at: { $ref: "#/components/schemas/Time" }
        last_at: { $ref: "#/components/schemas/Time" }
    Next: { type: string, description: The next page's cursor. Absent on the last page. }
    Time: { type: string, format: date-time }
    Problem:
      type: object
      required: [title, status, detail]
      properties:
        type: { type: string }
        title: { type: string }
        status: { type: integer, format: int64 }
        detail: { type: string }
        limit: { type: string, description: "With 429, or 403 for a quota of zones: the limit that the operator is at, if it is at one." }
        revision: { type: integer, format: int64, description: "With 412: the zone's revision, or 0." }
        cursor: { type: string, description: "With 410: a cursor that passes over what is gone." }
        backup_taken_at: { type: string, format: date-time, description: "With 410: the time of the backup from which the cluster was restored." }
        complete_from: { $ref: "#/components/schemas/CompleteFrom" }
    CompleteFrom:
      type: string
      format: date-time
      description: Retention has dropped some of what was asked for, and the history is whole only from this time.
    Position:
      type: object
      description: It needs `seq` or `time`, and `device` unless the request names one.
      required: [lat, lon]
      properties:
        operator: { type: string }
        device: { type: string }
        epoch: { type: integer, format: int64, description: A boot counter. }
        seq: { type: integer, format: int64, description: "The device's counter, up by one per position." }
        time: { description: "Text in ISO 8601, or a number of seconds or milliseconds since 1970." }
        lat: { type: number, format: double, minimum: -90, maximum: 90 }
        lon: { type: number, format: double, minimum: -180, maximum: 180 }
        accuracy_m: { type: number, format: double }
        speed_mps: { type: number, format: double }
        valid: { type: boolean, description: "If false, the position is saved with an accuracy of 100 km, and decides nothing." }
        floor: { type: integer, format: int64, description: No `seq` below this will be sent again. }
        received_at: { description: "A time, like `time`." }
    SavedPosition:
      type: object
      required: [operator, device, lat, lon]
      properties:
        operator: { type: string }
        device: { type: string }
        epoch: { type: integer, format: int64 }
        seq: { type: integer, format: int64 }
        time: { $ref: "#/components/schemas/Time" }
        lat: { type: number, format: double }
        lon: { type: number, format: double }
        accuracy_m: { type: number, format: double }
        speed_mps: { type: number, format: double }
        valid: { type: boolean }
        floor: { type: integer, format: int64 }
        received_at: { $ref: "#/components/schemas/Time" }
    PositionPage:
      type: object
      required: [positions]
      properties:
        positions: { type: array, items: { $ref: "#/components/schemas/SavedPosition" } }
        next: { $ref: "#/components/schemas/Next" }
        complete_from: { $ref: "#/components/schemas/CompleteFrom" }
    SaveResult:
      type: object
      required: [saved, malformed]
      properties:
        saved: { type: integer, format: int64 }
        malformed:
          type: array
          maxItems: 1000
          items: { $ref: "#/components/schemas/MalformedRow" }
        more_malformed_lines:
          description: The first and last line of each run of further malformed rows.
          type: array
          items: { type: array, items: { type: integer, format: int64 } }
        warnings: { type: array, items: { type: string } }
    MalformedRow:
      type: object
      required: [line, cause]
      properties: { line: { type: integer, format: int64 }, cause: { type: string } }
    Settled:
      type: object
      required: [settled, waiting]
      properties:
        settled: { type: boolean }
        waiting: { type: integer, format: int64 }
        unjudged: { type: array, items: { $ref: "#/components/schemas/UnjudgedStretch" } }
    UnjudgedStretch:
      type: object
      description: A stretch of one device's track that could not be judged, or only by a guess. Its positions are saved, but its alerts and visits may be wrong.
      required: [operator, device, from, to]
      properties:
        operator: { type: string }
        device: { type: string }
        from: { $ref: "#/components/schemas/Time" }
        to: { $ref: "#/components/schemas/Time" }
        cause: { type: string, description: "Why, for a person to read." }
    Zone:
      type: object
      required: [type, geometry]
      properties:
        type: { type: string, enum: [Feature] }
        id: { type: string }
        revision: { type: integer, format: int64, description: The node counts these. }
        edit: { type: string, description: Only in an export with `history`. }
        edited_at: { $ref: "#/components/schemas/Time" }
        edited_by: { $ref: "#/components/schemas/Editor" }
        before_job_zones:
          type: boolean
          description: Only in a history, and only when true. The revision's `silent_after_s`, `speeding_above_mps`, `only_devices` and `effective_until` are plain data that release 0.3.0 kept.
        pending:
          type: array
          description: The revisions that have yet to take effect, by date, each with `effective_at`.
          items: { $ref: "#/components/schemas/Zone" }
        geometry:
          description: Null deletes the zone.
          oneOf: [{ $ref: "#/components/schemas/Geometry" }, { type: "null" }]
        properties: { $ref: "#/components/schemas/ZoneProperties" }
    ZoneProperties:
      type: object
      description: Those that waypost acts on. Any others are your own, and are kept.
      additionalProperties: true
      properties:
        operator: { type: string }
        name: { description: "Usually text, but kept as it was saved." }
        tags: { type: array, items: {}, description: "Usually texts, but kept as they were saved." }
        radius_m: { type: number, format: double }
        linger_s: { type: number, format: double }
        exit_margin_m: { type: number, format: double }
        crossings: { type: boolean }
        linger_when_silent: { type: boolean }
        opening_hours:
          description: 'Such as `{"timezone": "Europe/Warsaw", "weekly": ["mon-fri 07:00-17:00"], "closed": ["2026-12-25"]}`. Release 0.5.0 may have kept any value here.'
        locked:
          description: If true, only the admin key may change or delete the zone. Release 0.5.0 may have kept any value here.
        effective_at: { $ref: "#/components/schemas/Time" }
        effective_until:
          description: The time, as in `effective_at`, at which the zone is deleted. An edit that leaves it out keeps it. Release 0.3.0 may have kept any value here.
        only_devices:
          description: An array of up to 100 ids, which are the only devices that the zone applies to. Release 0.3.0 may have kept any value here.
        silent_after_s:
          description: A number that replaces the operator's for the devices inside, or 0 for never. Release 0.3.0 may have kept any value here.
        speeding_above_mps:
          description: The speed above which a device inside raises `speeding`. Release 0.3.0 may have kept any value here.
    ZoneCollection:
      type: object
      required: [type, features]
      properties:
        type: { type: string, enum: [FeatureCollection] }
        features: { type: array, items: { $ref: "#/components/schemas/Zone" } }
    Revision:
      type: object
      required: [revision, edit, edited_at]
      properties:
        revision: { type: integer, format: int64 }
        edit: { type: string }
        edited_at: { $ref: "#/components/schemas/Time" }
        edited_by: { $ref: "#/components/schemas/Editor" }
        deletes: { type: boolean, description: Only if `brief`. }
        effective_at: { $ref: "#/components/schemas/Time", description: Only if `brief`. }
        type: { type: string, enum: [Feature] }
        id: { type: string }
        geometry:
          oneOf: [{ $ref: "#/components/schemas/Geometry" }, { type: "null" }]
        properties: { $ref: "#/components/schemas/ZoneProperties" }
    Editor:
      type: object
      description: The key that saved a revision. Those from before release 0.4.0 have none.
      required: [id]
      properties: { id: { type: string }, label: { type: string } }
    RevisionList:
      type: object
      required: [revisions]
      properties: { revisions: { type: array, items: { $ref: "#/components/schemas/Revision" } } }
    Geometry:
      description: Points and lines need the property `radius_m`. A GeometryCollection of these is read too.
      discriminator:
        propertyName: type
        mapping:
          Point: "#/components/schemas/Point"
          MultiPoint: "#/components/schemas/MultiPoint"
          LineString: "#/components/schemas/LineString"
          MultiLineString: "#/components/schemas/MultiLineString"
          Polygon: "#/components/schemas/Polygon"
          MultiPolygon: "#/components/schemas/MultiPolygon"
      oneOf:
        - $ref: "#/components/schemas/Point"
        - $ref: "#/components/schemas/MultiPoint"
        - $ref: "#/components/schemas/LineString"
        - $ref: "#/components/schemas/MultiLineString"
        - $ref: "#/components/schemas/Polygon"
        - $ref: "#/components/schemas/MultiPolygon"
    Coordinates: { type: array, items: { type: number, format: double }, description: "Longitude, then latitude." }
    Point:
      type: object
      required: [type, coordinates]
      properties:
        type: { type: string, enum: [Point] }
        coordinates: { $ref: "#/components/schemas/Coordinates" }
    MultiPoint:
      type: object
      required: [type, coordinates]
      properties:
        type: { type: string, enum: [MultiPoint] }
        coordinates: { type: array, items: { $ref: "#/components/schemas/Coordinates" } }
    LineString:
      type: object
      required: [type, coordinates]
      properties:
        type: { type: string, enum: [LineString] }
        coordinates: { type: array, items: { $ref: "#/components/schemas/Coordinates" } }
    MultiLineString:
      type: object
      required: [type, coordinates]
      properties:
        type: { type: string, enum: [MultiLineString] }
        coordinates: { type: array, items: { type: array, items: { $ref: "#/components/schemas/Coordinates" } } }
    Polygon:
      type: object
      required: [type, coordinates]
      properties:
        type: { type: string, enum: [Polygon] }
        coordinates: { type: array, items: { type: array, items: { $ref: "#/components/schemas/Coordinates" } } }
    MultiPolygon:
      type: object
      required: [type, coordinates]
      properties:
        type: { type: string, enum: [MultiPolygon] }
        coordinates: { type: array, items: { type: array, items: { type: array, items: { $ref: "#/components/schemas/Coordinates" } } } }
    Edit:
      type: object
      required: [edit, changed, unchanged, warnings]
      properties:
        edit: { type: string, description: "For /v1/edits/{id}." }
        changed: { type: integer, format: int64 }
        unchanged: { type: integer, format: int64 }
        revision: { type: integer, format: int64, description: "The zone's, after a PUT." }
        warnings: { type: array, items: { type: string } }
    EditStatus:
      type: object
      required: [edit, in_force, reclassified, awaited]
      properties:
        edit: { type: string }
        in_force: { type: boolean }
        reclassified: { type: integer, format: int64 }
        awaited: { type: integer, format: int64 }
    Alert:
      type: object
      required: [id, type, operator, device, episode, epoch, seq, decided_seq, time, lat, lon, cause]
      description: All but `silent` and `resumed` have `zone` and `revision`.
      properties:
        id: { type: string, pattern: "^[0-9a-f]{32}$" }
        type: { type: string, enum: [enter, exit, linger, speeding, silent, resumed] }
        operator: { type: string }
        device: { type: string }
        zone: { type: string }
        revision: { type: integer, format: int64 }
        episode: { type: string }
        epoch: { type: integer, format: int64 }
        seq: { type: integer, format: int64 }
        decided_seq: { type: integer, format: int64 }
        time: { $ref: "#/components/schemas/Time" }
        lat: { type: number, format: double }
        lon: { type: number, format: double }
        cause: { type: string, enum: [movement, zone_edit, retired] }
        entered_at: { $ref: "#/components/schemas/Time" }
        last_inside_at: { $ref: "#/components/schemas/Time" }
        dwell_s: { type: number, format: double }
        unobserved_s: { type: number, format: double }
        speed_mps: { type: number, format: double, description: "Of a `speeding`." }
        reason: { type: string, enum: [no_messages, no_fix], description: "Of a silence, in its `silent` and its `resumed`." }
        silent_since: { $ref: "#/components/schemas/Time" }
        zones: { type: array, items: { type: string }, description: "The first 1,000 zones that the device was in when it fell silent." }
        in_hours: { type: boolean, description: "Whether `time` is in the opening hours of `revision`. Absent if that has none." }
        noise_m: { type: integer, format: int64, description: "An exit's margin was the wider of this and the zone's." }
        first_seen: { type: boolean, description: Present only if true. }
        presumed: { type: boolean, description: Present only if true. }
        late: { type: boolean, description: Present only if true. }
        crossed: { type: boolean, description: Present only if true. }
        doubtful_s: { type: number, format: double, description: "Time that `dwell_s` leaves out, since a slow clock seemed to be set right. Absent if there is none." }
        doubtful_time: { type: boolean, description: "The time leapt over 20 h, and no later position had borne it out. Present only if true." }
        zone_properties: { $ref: "#/components/schemas/ZoneProperties" }
    AlertPage:
      type: object
      required: [alerts, cursor, caught_up]
      properties:
        alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
        cursor: { type: string }
        caught_up: { type: boolean }
    Visit:
      type: object
      required: [operator, device, zone, revision, episode, entered_at, last_inside_at, dwell_s, unobserved_s]
      properties:
        operator: { type: string }
        device: { type: string }
        zone: { type: string }
        revision: { type: integer, format: int64 }
        episode: { type: string }
        entered_at: { $ref: "#/components/schemas/Time" }
        exited_at: { $ref: "#/components/schemas/Time", description: Absent while the device is inside. }
        last_inside_at: { $ref: "#/components/schemas/Time" }
        dwell_s: { type: number, format: double }
        unobserved_s: { type: number, format: double }
        in_hours_s: { type: number, format: double, description: How much of the dwell was in opening hours. Absent if the zone has none. }
        episodes: { type: array, items: { type: string }, description: "With `join_gap_s`, those of the visits that were joined." }
        amended: { type: boolean, description: Late positions have made it other than its alerts say. }
        late: { type: boolean }
        presumed: { type: boolean }
        crossed: { type: boolean }
        doubtful_s: { type: number, format: double, description: "Time that `dwell_s` leaves out, since a slow clock seemed to be set right. Absent if there is none." }
        doubtful_time: { type: boolean, description: "The exit's time leapt over 20 h, and no later position had borne it out. Present only if true." }
        version: { type: integer, format: int64, description: "Counts from 1, and rises with each change after the visit has closed." }
        exit_cause: { type: string, enum: [movement, zone_edit, expired, retired], description: Absent while the device is inside. }
        removed: { type: boolean, description: "Only in the feed of changes, and only when true: the visit is gone." }
        change: { type: string, enum: [added, changed, removed], description: Only among a recomputation's differences. }
        before: { $ref: "#/components/schemas/Visit", description: "The visit as it is now, if a recomputation would change it." }
        zone_properties: { $ref: "#/components/schemas/ZoneProperties" }
    ErasureRequest:
      type: object
      required: [device]
      properties:
        device: { type: string }
        from: { type: string, description: "A time, or a date in UTC. Without it, the period has no start." }
        to: { type: string, description: "The period ends just before this. Without it, it ends now." }
    Erasure:
      type: object
      required: [id, operator, ordered_at, state]
      properties:
        id: { type: string }
        operator: { type: string }
        device: { type: string, description: Absent if the whole operator is erased. }
        from: { $ref: "#/components/schemas/Time" }
        to: { $ref: "#/components/schemas/Time" }
        ordered_at: { $ref: "#/components/schemas/Time" }
        state: { type: string, enum: [erasing, done], description: It is done once it has left every node's files. }
        awaiting: { type: array, items: { $ref: "#/components/schemas/AwaitedNode" }, description: Only when it is asked for by its id. }
    AwaitedNode:
      type: object
      required: [node, address, reason]
      properties:
        node: { type: string }
        address: { type: string }
        reason: { type: string }
    ErasureCount:
      type: object
      required: [ordered, erasing]
      properties:
        ordered: { type: integer, format: int64 }
        erasing: { type: integer, format: int64 }
    ErasureList:
      type: object
      required: [erasures]
      properties:
        erasures: { type: array, items: { $ref: "#/components/schemas/Erasure" } }
    VisitChange:
      type: object
      description: A whole visit. One that was erased has only the required fields, `version` and `removed`.
      required: [operator, device, episode]
      properties:
        operator: { type: string }
        device: { type: string }
        zone: { type: string }
        revision: { type: integer, format: int64 }
        episode: { type: string }
        entered_at: { $ref: "#/components/schemas/Time" }
        exited_at: { $ref: "#/components/schemas/Time" }
        last_inside_at: { $ref: "#/components/schemas/Time" }
        dwell_s: { type: number, format: double }
        unobserved_s: { type: number, format: double }
        amended: { type: boolean }
        late: { type: boolean }
        presumed: { type: boolean }
        crossed: { type: boolean }
        doubtful_s: { type: number, format: double }
        doubtful_time: { type: boolean }
        version: { type: integer, format: int64 }
        exit_cause: { type: string, enum: [movement, zone_edit, expired, retired] }
        removed: { type: boolean }
        zone_properties: { $ref: "#/components/schemas/ZoneProperties" }
    RecomputationRequest:
      type: object
      required: [from, to]
      properties:
        from: { type: string, description: "A time, or a date in UTC." }
        to: { type: string, description: The period ends just before this. }
        zones: { type: array, minItems: 1, items: { type: string }, description: Only visits to these. }
        devices: { type: array, minItems: 1, items: { type: string }, description: Only visits of these. }
    Recomputation:
      type: object
      required: [id, operator, from, to, created_at, state, progress, positions, added, changed, removed, unjudged_devices]
      properties:
        id: { type: string }
        operator: { type: string }
        from: { $ref: "#/components/schemas/Time" }
        to: { $ref: "#/components/schemas/Time" }
        zones: { type: array, items: { type: string } }
        devices: { type: array, items: { type: string } }
        created_at: { $ref: "#/components/schemas/Time", description: Revisions and imported positions that were saved later play no part. }
        state: { type: string, enum: [running, done, failed, applied] }
        applying: { type: boolean, description: Present while it is running because it is being applied. }
        progress: { type: number, format: double, description: "From 0 to 1, of judging or else of applying." }
        positions: { type: integer, format: int64, description: "Judged so far, with those round the period." }
        added: { type: integer, format: int64 }
        changed: { type: integer, format: int64 }
        removed: { type: integer, format: int64 }
        unjudged_devices: { type: integer, format: int64, description: Those for which some of the period could not be judged. }
        waiting_for: { type: string, description: A failure that holds it up. It goes on by itself once that has passed. }
        unjudged: { type: array, items: { $ref: "#/components/schemas/UnjudgedStretch" }, description: The first 100 stretches that could not. }
        error: { type: string, description: Why it has failed. }
    RecomputationList:
      type: object
      required: [recomputations]
      properties:
        recomputations: { type: array, items: { $ref: "#/components/schemas/Recomputation" } }
    VisitChangePage:
      type: object
      required: [visits, cursor, caught_up]
      properties:
        visits: { type: array, items: { $ref: "#/components/schemas/VisitChange" } }
        cursor: { type: string }
        caught_up: { type: boolean }
    OccupantPage:
      type: object
      required: [devices]
      properties:
        devices: { type: array, items: { $ref: "#/components/schemas/Visit" } }
        next: { $ref: "#/components/schemas/Next" }
    VisitPage:
      type: object
      required: [visits]
      properties:
        visits: { type: array, items: { $ref: "#/components/schemas/Visit" } }
        next: { $ref: "#/components/schemas/Next" }
        complete_from: { $ref: "#/components/schemas/CompleteFrom" }
    Total:
      type: object
      required: [operator, key, visits, dwell_s, in_hours_s, over_s, unobserved_s]
      properties:
        operator: { type: string }
        key: { type: [string, "null"], description: Null for the zones that lack the property. }
        visits: { type: integer, format: int64 }
        dwell_s: { type: number, format: double }
        in_hours_s: { type: number, format: double }
        over_s: { type: number, format: double }
        unobserved_s: { type: number, format: double }
    TotalList:
      type: object
      required: [totals]
      properties:
        totals: { type: array, items: { $ref: "#/components/schemas/Total" } }
        complete_from: { $ref: "#/components/schemas/CompleteFrom" }
    Group:
      type: object
      required: [operator, name, size]
      properties:
        operator: { type: string }
        name: { type: string }
        size: { type: integer, format: int64 }
        devices: { type: array, items: { type: string } }
    GroupList:
      type: object
      required: [groups]
      properties: { groups: { type: array, items: { $ref: "#/components/schemas/Group" } } }
    GroupRequest:
      type: object
      required: [devices]
      properties: { devices: { type: array, items: { type: string } } }
    GroupChanges:
      type: object
      properties:
        add: { type: array, items: { type: string } }
        remove: { type: array, items: { type: string } }
    SinkRequest:
      type: object
      properties:
        type: { type: string, enum: [webhook, kafka], description: "With `url`, it may be left out." }
        url: { type: string }
        batch: { type: integer, format: int64, minimum: 1, maximum: 1000, description: Without it each alert is a request's whole body. }
        concurrency: { type: integer, format: int64, minimum: 1, maximum: 512, description: "Requests open from each node; by default, 32." }
        headers: { type: object, additionalProperties: { type: string }, description: Sent with each request. Their values are never shown again. }
        brokers: { type: string }
        topic: { type: string }
        tls: { type: boolean }
        ca: { type: string, description: "PEM certificates to trust, in place of the JVM's" }
        sasl: { type: string, enum: [PLAIN, SCRAM-SHA-256, SCRAM-SHA-512] }
        username: { type: string }
        password: { type: string }
        compression: { type: string, enum: [lz4, gzip, none], description: "Of a Kafka sink's records. LZ4 by default." }
        types: { type: array, items: { type: string, enum: [enter, exit, linger, speeding, silent, resumed] }, description: "With none, the first three." }
        causes: { type: array, items: { type: string, enum: [movement, zone_edit, retired] } }
        zones: { type: array, items: { type: string } }
        tags: { type: array, items: { type: string } }
        devices: { type: array, items: { type: string } }
        groups: { type: array, items: { type: string }, description: Only devices that were in one of these when the alert was logged. }
        hours: { type: string, enum: [in, out], description: As on the feed. }
        all_operators: { type: boolean, description: The same as the parameter. }
        include: { type: array, items: { type: string, enum: [zone] }, description: Adds `zone_properties` to each alert. }
        from: { type: string, description: "A feed cursor, a time, `start`, or by default `now`." }
    Sink:
      type: object
      required: [id, operator, type]
      properties:
        id: { type: string }
        operator: { type: string }
        type: { type: string, enum: [webhook, kafka] }
        url: { type: string }
        batch: { type: integer, format: int64 }
        concurrency: { type: integer, format: int64 }
        secret: { type: string, description: "Only when a webhook is added, or its secret is changed." }
        old_secret_until: { $ref: "#/components/schemas/Time", description: "Until then, requests are signed with an earlier secret as well." }
        header_names: { type: array, items: { type: string } }
        brokers: { type: string }
        topic: { type: string }
        types: { type: array, items: { type: string } }
        causes: { type: array, items: { type: string } }
        zones: { type: array, items: { type: string } }
        tags: { type: array, items: { type: string } }
        devices: { type: array, items: { type: string } }
        groups: { type: array, items: { type: string } }
        hours: { type: string, enum: [in, out] }
        all_operators: { type: boolean, description: "Present only if true, and `operator` is then empty." }
        include: { type: array, items: { type: string } }
        paused: { type: string, description: Why nothing is being sent. }
        status: { $ref: "#/components/schemas/SinkStatus" }
    SinkStatus:
      type: object
      required: [lag_s]
      properties:
        lag_s: { type: number, format: double, description: The age of the oldest undelivered alert. }
        error: { type: string }
        partial: { type: boolean, description: Some shard's owner did not report. }
    SinkList:
      type: object
      required: [sinks]
      properties: { sinks: { type: array, items: { $ref: "#/components/schemas/Sink" } } }
    SecretChange:
      type: object
      properties:
        overlap_s: { type: integer, format: int64, minimum: 0, maximum: 2592000, description: "How long the old secret signs as well; by default, a day." }
    HeaderChange:
      type: object
      required: [headers]
      properties: { headers: { type: object, additionalProperties: { type: string } } }
    Redelivery:
      type: object
      required: [from]
      properties: { from: { type: string, description: "A feed cursor, a time, `start` or `now`." } }
    SourceRequest:
      type: object
      required: [bootstrap_servers, topic]
      properties:
        bootstrap_servers: { type: string }
        topic: { type: string }
        format: { type: string, enum: [positions, osmand, traccar], description: "Has no effect: each record is read by its shape." }
        ignore_operator: { type: boolean, description: "Do not read `operator` in the records. It needs the parameter `operator`." }
        group: { type: string }
        consumers: { type: integer, format: int64, description: "How many nodes read it; by default, 3." }
        properties: { type: object, additionalProperties: { type: string } }
    Tracked:
      type: object
      properties: { saved: { type: integer, format: int64 }, malformed: { type: array, items: { type: string } } }
    Retention:
      type: object
      properties:
        positions_s: { type: integer, format: int64, minimum: 1 }
        alerts_s: { type: integer, format: int64, minimum: 1 }
        max_bytes: { type: integer, format: int64, minimum: 1 }
        spool_bytes: { type: integer, format: int64, minimum: 1, description: "By default, 1 GiB." }
        backlog_s: { type: integer, format: int64, minimum: 1, description: "How much longer replaced and deleted zones are kept. By default, 3 days." }
        archive: { type: string, description: "The s3://BUCKET/PATH that older history moves to. It does not go with max_bytes." }
        keep_local_s: { type: integer, format: int64, minimum: 1, description: "With an archive, how long history stays on the nodes' disks. By default, a day." }
    Place:
      type: object
      description: A device's last believed position.
      required: [device, epoch, seq, time, lat, lon, moving, exit_margin_m]
      properties:
        device: { type: string }
        epoch: { type: integer, format: int64 }
        seq: { type: integer, format: int64 }
        time: { $ref: "#/components/schemas/Time" }
        lat: { type: number, format: double }
        lon: { type: number, format: double }
        moving: { type: boolean }
        exit_margin_m: { type: number, format: double }
        distance_m: { type: number, format: double, description: "From the point in `near`." }
    DevicePage:
      type: object
      required: [devices, more]
      properties:
        devices: { type: array, items: { $ref: "#/components/schemas/Place" } }
        more: { type: boolean }
        next: { $ref: "#/components/schemas/Next" }
    Device:
      type: object
      required: [operator, device, zones, waits, held, late]
      properties:
        operator: { type: string }
        device: { type: string }
        position: { $ref: "#/components/schemas/Place" }
        zones:
          type: array
          items: { $ref: "#/components/schemas/Stay" }
        waits:
          type: array
          items: { $ref: "#/components/schemas/Wait" }
        held: { type: integer, format: int64, description: Positions saved and not yet judged. }
        late: { type: integer, format: int64, description: Positions that came after their wait. }
        keeps_time: { type: boolean }
        usual_interval_s: { type: number, format: double }
    Stay:
      type: object
      required: [zone, revision, episode, entered_at]
      properties:
        zone: { type: string }
        revision: { type: integer, format: int64 }
        episode: { type: string }
        entered_at: { $ref: "#/components/schemas/Time" }
        last_inside_at: { $ref: "#/components/schemas/Time" }
        lingered: { type: boolean }
    Wait:
      type: object
      required: [reason, detail]
      properties:
        reason:
          type: string
          description: A later release may add others.
          examples: [first_heard, small_gap, outage, possible_glitch, counter, look_up, time, late_backlog, zone_edit, near_edge, turn, set_aside]
        detail: { type: string }
        ends_in_s: { type: number, format: double }
    Retirement:
      type: object
      required: [operator, device, retired]
      properties: { operator: { type: string }, device: { type: string }, retired: { type: boolean } }
    Key:
      type: object
      required: [id, scopes]
      properties:
        id: { type: string }
        operator: { type: string, description: Absent for the admin key. }
        scopes: { type: array, items: { type: string, enum: [send, read, manage, admin] } }
        label: { type: string }
        ignore_operator: { type: boolean }
        created_at: { $ref: "#/components/schemas/Time" }
        key: { type: string }
    KeyRequest:
      type: object
      properties:
        scopes:
          description: By default, all that the asking key has.
          type: array
          items: { type: string, enum: [send, read, manage] }
        label: { type: string }
        ignore_operator: { type: boolean, description: "Do not read `operator` in the positions that it sends." }
    KeyList:
      type: object
      required: [keys]
      properties: { keys: { type: array, items: { $ref: "#/components/schemas/Key" } } }
    Operator:
      type: object
      required: [name, strict]
      properties:
        name: { type: string }
        strict: { type: boolean }
        default_accuracy_m: { type: number, format: double }
        silent_after_s: { type: number, format: double }
        outage_wait_s: { type: number, format: double, description: Absent if it is 60. }
        zones: { type: integer, format: int64, description: "How many it has, without deleted ones." }
        key: { type: string }
    OperatorRequest:
      type: object
      required: [name]
      properties: { name: { type: string }, strict: { type: boolean } }
    OperatorList:
      type: object
      required: [operators]
      properties: { operators: { type: array, items: { $ref: "#/components/schemas/Operator" } } }
    OperatorRules:
      type: object
      properties: { strict: { type: boolean } }
    OperatorChanges:
      type: object
      properties:
        default_accuracy_m: { type: number, format: double, minimum: 0, maximum: 500, description: "For positions that state no accuracy; 0 for none." }
        silent_after_s: { type: number, format: double, minimum: 0, description: "From 1 s to a year; 0 for never." }
        outage_wait_s: { type: number, format: double, minimum: 0, maximum: 900, description: "Replaces the 60 s that an outage is awaited." }
    OperatorLimits:
      type: object
      required: [operator, limits]
      properties:
        operator: { type: string }
        refused: { type: string }
        limits:
          type: object
          additionalProperties: { $ref: "#/components/schemas/Limit" }
    Limit:
      type: object
      required: [limit, set]
      properties:
        limit: { type: integer, format: int64 }
        used: { type: integer, format: int64 }
        set: { type: boolean, description: An administrator has set it. }
    LimitChanges:
      type: object
      propertyNames: { type: string, enum: [devices, open_pairs, held_positions, open_gaps, late_positions, zones, zone_bytes, zone_dates, group_devices, grouped_devices, group_bytes, readers] }
      additionalProperties: { type: [integer, "null"], format: int64, minimum: 0 }
    AdminKey:
      type: object
      required: [key]
      properties:
        key: { type: string }
        unconfirmed: { type: string, description: "With 202, it names those groups." }
    ClusterStatus:
      type: object
      required: [id, serving, healthy, settled, problems, nodes, control, catalog, shards]
      additionalProperties: true
      properties:
        id: { type: string }
        serving: { type: boolean }
        healthy: { type: boolean }
        settled: { type: boolean }
        problems: { type: array, items: { type: string } }
        waits:
          type: array
          description: What is held back until an administrator confirms it.
          items: { $ref: "#/components/schemas/ClusterWait" }
        critical_racks: { type: array, items: { type: string }, description: The racks whose loss would now stop a shard. }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeStatus" } }
        control: { $ref: "#/components/schemas/GroupStatus" }
        catalog: { $ref: "#/components/schemas/GroupStatus" }
        shards: { type: array, items: { $ref: "#/components/schemas/GroupStatus" } }
    ClusterWait:
      type: object
      required: [name, reason, command]
      properties:
        name: { type: string }
        reason: { type: string }
        command: { type: string, description: The command that ends the wait. }
    NodeStatus:
      type: object
      required: [id, address, state, up, replicas, owns]
      additionalProperties: true
      properties:
        id: { type: string }
        address: { type: string }
        rack: { type: string }
        state: { type: string, examples: [active, draining, drained, leaving] }
        up: { type: boolean }
        replicas: { type: integer, format: int64 }
        owns: { type: integer, format: int64 }
    GroupStatus:
      type: object
      required: [name, state, term, replicas]
      additionalProperties: true
      properties:
        name: { type: string }
        state: { type: string }
        term: { type: integer, format: int64 }
        replicas: { type: array, items: { type: string } }
    NodeChange:
      type: object
      required: [state]
      properties: { state: { type: string, enum: [active, draining, leaving] } }
    Consent:
      type: object
      properties: { confirm: { type: boolean } }
