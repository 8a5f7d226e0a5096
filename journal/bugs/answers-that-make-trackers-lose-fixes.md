# Three answers made real clients drop a fix, or think it saved

**Found by** a model that read the clients' sources beside 0.6.0.

| Client | What it does | Our answer was | It is now |
|---|---|---|---|
| OwnTracks on iOS | Drops its oldest fix at any 4xx (`Connection.m`) | 429 at a limit or in overload, and 408 for a stalled body | 503, for every passing refusal of a request with `X-Limit-D`, which that app always sends |
| OwnTracks | Posts no bytes when a contact is cleared. On Android it repeats that for minutes | 400 | 200, with nothing saved |
| Paho for Python | Sends PUBREL after a PUBREC that refused, and reports only the PUBCOMP | Success | "Packet identifier not found" |

The change of status is in `Replies.refuse`, since credit and stalled bodies are refused before the tracker's endpoint runs. A wrong key still gets 401, and the iPhone drops that fix. It also shows its user an alert then, which a 503 would hide.

The first plan for MQTT remembered the refused ids. But a PUBREL can come on the next connection, which knows nothing. So a connection with `refusals=answer` remembers the ids that it did save, in at most 8 KiB, and any other gets the code that MQTT 5 has for it. A client may then send a saved position again, which is harmless.

**Tests.** `OsmAndTest` and `MqttTest` have one for each, which fails without the fix.
