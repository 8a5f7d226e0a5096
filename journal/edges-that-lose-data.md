# Data lost at the edges

Subject: Requests, files and sinks. Status: current.

Each fault here lost or misplaced data while every status said that all was well. None was in the cluster: they lay between us and other
people's clients. `ConnectorsIT` has seven cases with real ones (Kafka 4.4, HiveMQ's client 1.4.2, Mosquitto 2.0, nginx 1.22, npm's `eventsource` 3 and Chromium).
All seven fail against release 0.1.0, each at the step that shows its fault, and all pass now. No throughput was measured for this entry.

## Which parameters a request takes

One list of thirteen names served every request, so `PUT /v1/retention?operator=x` passed the check and erased everyone's history.

| Option | Verdict |
|---|---|
| Note which parameters the endpoint reads, and refuse the rest afterwards | Needs no declaration, but the harm is done by then |
| Declare them at each `routes.add`, and test against the OpenAPI file | Two lists to keep equal |
| Read them from the OpenAPI file at start | **Chosen.** One list. A route that the file lacks stops the node from starting, and reading an unlisted parameter is a 500, so the file cannot fall behind. It costs SnakeYAML in the jar |

It found six requests that took `operator` without saying so. It also broke our own console, which sent `operator` with every request. I did not see
that before landing: the browser test skips itself where the driver is missing, and mine was.

## An export over HTTP/1.0

nginx asks its upstream in HTTP/1.0, where the end of the connection is the end of the answer. A killed node's kernel closes with an ordinary FIN.

| Option | Verdict |
|---|---|
| Tell users to set `proxy_http_version 1.1` | The default stays wrong |
| A last line that says "complete" | Changes the CSV, and curl still exits 0 |
| Spool to disk and send a length | Survives any proxy, but a large export is silent past nginx's 60 s, and takes disk |
| Send chunks to an HTTP/1.0 client | Forbidden by RFC 9112; a true 1.0 client would save the chunk sizes |
| `SO_LINGER` 0 until the last byte has left | **Chosen.** The kernel resets even for `kill -9`, nginx drops its client, and curl exits 18. A TCP proxy in between may turn the reset into a FIN |

## MQTT's Session Present

We keep no session, and said so. A conforming client then discards its unacknowledged messages. Always saying "present" is wrong too: MQTT 5
has a client with no session hang up on that. Keeping client ids in the control group would be exact, but is a replicated write for each
tracker. So we say "present" to whoever asks to resume, and "absent" once to a client that has just disconnected with an error, or hung up three
times running within a second and without a packet. The costs are uneven: a wrong "present" costs a reconnection, and a wrong "absent" loses positions.

## Kafka

**The sink.** With five requests in flight, a broker that does not know the producer takes its second batch after refusing its first (KAFKA-14359).
The alternative to one request in flight was to send a first batch alone and then open the window. But the broker forgets idle producers,
and the client does not tell us when. A producer that has had no acknowledgement for 60 s is also replaced, for wedges that we do not know of.

**The source.** Looking for jumps in the offsets cannot tell retention from compaction or transaction markers. So `auto.offset.reset` is always `none`, and we do the reset,
after putting the loss in the control tables. Stopping the source was rejected: the records are gone either way, and while it waits retention takes more.
A new group commits its starting offset at once, or a partition that was empty until an outage would have no offset to be overtaken.

## Server-sent events

npm's `eventsource` drops an event with no data, and its id too. Giving the cursor event real data would break readers that follow 0.1.0's manual and
parse every `data:` line. A bare `data` field, with no colon, is valid, makes clients dispatch the event, and matches no such pattern.

## Ids in files

Normalising everywhere would cut a device stored by 0.1.0 off from its open episodes. Refusing unusual ids would stop senders that work. So only files
are normalised, and only where the cluster has no device of the exact spelling. That costs one look-up for each unusual id in a request, and nothing for ASCII.

Four position files were written again in 193 ways, as editors and spreadsheets save them. None crashed, and none gave another result in silence, apart from those that change an id on purpose.
