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
