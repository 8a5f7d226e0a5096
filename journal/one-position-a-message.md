# One position a message

Subject: The data path's speed. Status: current.

## Problem

MQTT, Kafka and pipelined HTTP mostly bring one position a message, and each message got a reader of its own. It worked out the layout, looked up every member's name, and encoded the operator.
That cost twice what the row did, and made more garbage than a binary position does on three nodes.

## Design

`FlatMessages` keeps one reader for each thread, for a message that is a single flat object. Anything else goes the old way. It uses the same scanner and the same builder of rows, and starts over for each message, so that
nothing is learnt from another sender's dates. A test gives 30,000 damaged messages under changing options to it and to a fresh reader, and compares their rows and refusals.

[MessageCost](experiments/MessageCost.java) reads positions of `day`. Both builds ran at once, twice, on a busy machine. The figures are the best of 25 passes.

| A position in | ns before | ns after | Bytes before | Bytes after |
|---|---|---|---|---|
| A message of MQTT or Kafka | 1,205; 1,169 | 427; 459 | 3,682 | 306 |
| An HTTP request | 991; 990 | 388; 433 | 3,570 | 210 |
| A message of OwnTracks | 2,283; 2,146 | 599; 599 | 6,088 | 810 |
| A line of NDJSON, among 1,000 | 508; 459 | 442; 458 | 333 | 62 |

The last row comes from two small changes, which were not timed apart. A window of text grows to 8,192 characters and not 65,536, and the scanner remembers the members that some lines leave out.

## What failed

- At first OwnTracks got a seventh slower, since its messages were tried by one more reader before the parser took them. The scanner now notes the members that dialects want, so they need no parser.
- Comparing a member's name in a plain loop seemed quicker than `Arrays.equals` for so few characters. Its medians were worse in all eight pairs.

A line still takes 440 ns, where a binary row takes 23. Its profile is flat: the line's end 60, names 55, values 120, and making numbers and ids of them 160. A scanner of bytes in words might halve that, and would be a second one.

## A stream that looked like a waiting sender

A node's profile under MQTT then showed Raft and the owners costing twice what reading did. A connection has one batch on its way at a time, and so has a reader of Kafka. The shards took that for a sender
that waits for each answer, and logged for it as often as they could. So such a stream is now saved once in 100 ms, at the same instants for all on a node. The first message after a lull still goes at once.

An MQTT client with a small window really does wait. It shows that by falling silent during a gathering. After two such silences in a row it is not kept waiting for 5 s, so it should lose about 3% of its rate. That was not measured.

[MqttLoad](experiments/MqttLoad.java) sent 8,000 messages a second to one of three nodes. They shared four cores of a busy machine, with only the quick compiler on. Each figure is one run of 10 s.

| | Entries a second, before | After | ms of CPU a second, before | After |
|---|---|---|---|---|
| One bridge | 443 | 124 | 2,365 | 1,090 |
| Sixteen | 238 | 209 | 1,608 | 1,704 |

The price is that a bridge's alerts should come about 40 ms later on average. Sixteen gained nothing that this run could show, and we did not find out why. Kafka has the same change, and was not measured.

| Option | Result |
|---|---|
| Have the owner tell the two kinds apart, by whether a batch grows with the wait before it | Not built. A batch of two rows shows nothing, and a wrong guess holds a sender to ten requests a second. The way in knows more than the owner does |
| End the gathering after one silence | One run had 300 entries a second and the next 125. We took stalls of the starved node for the cause, and now wait for a second silence |

A gateway that posts its next HTTP batch as soon as the last is answered still gets an entry for each.
