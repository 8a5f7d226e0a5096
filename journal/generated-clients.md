# An OpenAPI file that clients can be generated from

Subject: Requests, files and sinks. Status: current.

## The problem

The file was valid, and the server took its query parameters from it, but nobody had generated a client. A trial did. Python's client dropped a zone's own
properties on a get and put, and returned nothing for lists of positions and zones. Go's did not compile. TypeScript's types refused right calls.

## What each generator needs

Tried with OpenAPI Generator 7.27.0 (`python`, `typescript-fetch`, `go`) and openapi-typescript 7.13.0.

| In the file | What a client did with it | Now |
|---|---|---|
| No `additionalProperties` on a zone's properties | Python dropped them | It is `true` |
| A schema called `NewSink` beside `Sink` | Go's constructor of `Sink` has that name | `SinkRequest` |
| A first media type with no schema | Python returned `None` | Each answer has a schema |
| Two media types in one answer | TypeScript's type is their union, so `data.alerts` is an error | Only the JSON form is listed, and the description names the others |
| `number` and `integer` with no format | Go takes 32 bits, and a float holds a latitude only to about 40 cm | `double` and `int64` |
| `default` on a field | Python sends it, so a Kafka sink would get a webhook's `concurrency`; TypeScript demands the field | It is in the description |
| A `discriminator` with no `mapping` | `typescript-fetch` wrote `type Geometry = ;`. Only running it showed this | Mapped by hand |
| `oneOf` a position and an array of them | `typescript-fetch` imported the type twice and did not compile, and Python needed a wrapper | JSON is the array. NDJSON, of which one object is a case, has the single one |
| A closed `enum` of what a device waits for | Python checks answers, so a new reason would break old clients | Text, with examples |

`OpenApiFileTest` holds each new request to these rules in a second. `GeneratedClientsIT` generates three clients and uses them against a node, in about 30 s.
On release 0.3.0 it cannot pass, since the methods have no names.

## Lists whose default is not JSON

Positions come as CSV and zones as lines, and programs rely on that.

| Option | Verdict |
|---|---|
| Choose by `Accept` | Python and Go send it, and both TypeScript clients do not, so a call that type-checks would fail to parse. A program that already sends `Accept: application/geo+json` for zones would get a new answer |
| New paths for JSON | Two requests for one question |
| **`format` is required in the file, and optional on the server** | Chosen. Whatever type-checks works, and no old program changes |

Zones had no form that is one JSON value, so `format=geojson` now gives a FeatureCollection.

## What stays

With its default naming, `typescript-fetch` sends each known property under both names, so a zone gains a harmless `radiusM`; the manual names the option that stops it.
JavaScript rounds a number of over 15 digits when it parses it, whatever the file says. A zone's `name` and `tags` are untyped, because a file's numeric
name is kept as a number, and Python would refuse the whole zone if the file called it text. Go's client was compiled and vetted once, and is not in the tests.
