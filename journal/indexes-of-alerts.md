# Alert segments have indexes, for reviews and for reads that used to scan

Subject: History and backups. Status: current.

## The problem

One visit by its episode took 2.0 s at scale 0.1, visits by a tag 5.9 s, and an empty page of `types=silent` 5.0 s. A quarter of a review went into finding one device's visits:
it read all of its operator's Bloom filters in each segment, and then the chunks that had passed by chance.

## The index

Under rules 6, an operator with over 32 groups in a segment has postings by device, by the zone of an exit, by episode and by type of notice. One more list has everyone's notices.
Earlier segments are read as before. The format follows from the entries' rules, so replicas of two releases still write the same files.

| Option | Verdict |
|---|---|
| One index for all operators | Fewer entries in the directory, but a collision would hand out another operator's record, so each reader would have to check |
| Episodes in the Bloom filters | No new structure, but each look-up would still read every filter |
| Episodes of exits only | An open visit would be sought in every shard's engine, which takes 0.5 s |
| Tags in the index | The writer would need the catalog, and a change of tags moves open visits |

[PastCost](experiments/PastCost.java) has one shard of scale 1 with 14 segments, and ran both versions at the same moment.

| | Before | After |
|---|---|---|
| Appending and writing alerts, for each position | 16.0 ns, 9.6 B | 17.7 ns, 5.4 B |
| A segment of alerts | 6.5 MB | 7.7 MB |
| One device's visits, for each segment | 75 µs, 236 kB | 14 µs, 4 kB |
| Its track, for each segment | 20 µs, 54 kB | 13 µs, 10 kB |

The last two rows include `KeptIndexes`, which remembers where an operator's blocks and buckets lie, and comparing ids in place of hashing each in a block.

## The reads

An episode is first sought in every shard's index, newest first, which gives its device. For a tag, `TaggedZones` gives the hashes of the zones that have ever had it, and shards look those up.
A node reads its catalog for that when it is first asked. Until it has, and for a tag of over 50,000 zones, visits are sifted as before.
A visit to a zone that an override has lost from the catalog used to pass every tag, and now passes none while the tag narrows the search.

[reads.py](experiments/reads.py) ran on one node with three cores, after 180 s of `day` at scale 0.1. The figures are medians.

| Read | 0.5.0, on two cores | Now |
|---|---|---|
| A closed visit by `episode`; an open one | 2,000 ms | 42 ms; 38 ms |
| An episode that does not exist | | 490 ms |
| A tag that no zone has | 5,900 ms | 15 ms, and 97 the first time |
| An empty page of `types=silent` | 5,000 ms | 6 ms |

None was timed at scale 1, and nor was a tag that matches, since `day` has no tags. An unknown episode still hashes every open one.

On three nodes at scale 0.04, the build before took 764 ms for the episode and 1,191 ms for the empty page, and this one 45 and 13. For a tag, that build's first JSON page was quick too, but empty and with a cursor. This one's is the whole answer.

An export with `include=zone` took 1.5 to 2.2 times as long as one without, since the thread that writes it also looked each zone up while the shards stood idle. `Pager` now has them read the next step meanwhile, and a look-up decodes its zone once in place of four times.
On those three nodes, three pairs took 0.8, 1.0 and 0.9 times as long. The build before took 1.6, 1.4 and 1.0, as its caches filled. The look-ups still take CPU, so with no spare core the ratio will be higher.

## Reviews

At scale 1, reviews took 177 ns in the main number's window. Besides the reads above, 16 of those went into each run noting all its operator's edits, and so would have grown for ever. A run now passes over all plain edits but the last.
Its look-ahead took 390 kB, and now starts at 6. Listing what is due reads only the dossiers that have changed, and a dossier's change takes two searches of the notes in place of six.

**The hard case is not solved.** [ReviewCost](experiments/ReviewCost.java) plays 4,000 devices for 130 minutes. In the last 40, it makes the same 789 reviews and 82 corrections as before, and in the same time: 4.4 ms a review.
Its segments are tiny and unmerged, so opening them is most of its reading, and the indexes gain nothing there. That rate would be 330 reviews a second at scale 1, or 1.5 cores.

Of those reviews, 64 follow late positions. Another 640 follow an alert of a device that is still watched, and they made 2 corrections. Each judges 1,500 positions again for the sake of the last 70.
Letting them wait would be later than the manual says, and no cheap test shows that one can change nothing. The next step is to keep the run's device between reviews, and go on from it.
