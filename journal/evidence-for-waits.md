# A wait runs down only on evidence

Subject: Waits and overload. Status: current.

This adds to [our-delay.md](our-delay.md), whose rule for a known delay stands.

## Problem

Each node reported its delays, and a shard that heard nothing let its waits run. Three rounds of testing each found another delay of which no word came: a
node whose calls did not get out, a starved event loop, and then [word that queued behind the batches](bugs/slow-link-and-backlog-lose-visits.md) that
it told of. Each fix added a reporter or a detour. The fault was the default, since the conditions that delay a position also delay the word of it.

## The rule

Each node asks its neighbours for all that they know to be held up, and times the answers itself.

| What it finds | What it reports, to its own shards and onwards |
|---|---|
| A prompt answer | What the answer says, which is usually nothing |
| An answer that took d, over 0.5 s | A delay of d for every sender that the shard has not just heard, and d more on every delay that it was told |
| An answer that is 0.5 s overdue | An outage, for 15 s at most |
| Three refused connections in a row | A death: 3 s for its senders to go elsewhere |
| Its own requests have not been looked at for 0.6 s | An outage, for 15 s at most |

Doubt is worked out from the clock whenever an owner asks, so no other thread has to run for it to be true. News is still told at once, because asking alone
would cost 250 ms for each hop. This replaced three mechanisms: owners watching their followers' heartbeats, a watch over members with no replica, and the
fall-back for mute nodes.

## The designs

`WaitsSimulation` runs the real `Credit`, `Gossip`, `Senders` and `WaitClock` of 3 to 12 nodes on one clock. Shards form a ring, so word takes up to three
hops. A run is wrong if any wait of 3 s ended while a position sent up to 1 s after its own was unsaved. These are wrong runs of 300, from
`mvn -pl server -am test -Dtest=WaitsSimulationTest -Dwaypost.designs -Dwaypost.long`. Each design adds to the one above it.

| Design | Batches queue | Slow link | Link slows gradually | Starved | Report is late | Node is mute | Freeze, kill |
|---|---|---|---|---|---|---|---|
| Told, behind the batches | 235 | 80 | 261 | 0 | 191 | 197 | 0 |
| On a connection of its own | 0 | 0 | 126 | 0 | 0 | 192 | 0 |
| Also asked for | 0 | 0 | 126 | 0 | 0 | 0 | 0 |
| A slow answer is a delay | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| **Reports have tags** | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

The first row is not quite 0.3.0. It already notices silence and its own late reports, and it lacks that release's fall-back for mute nodes.

Being right costs little. This is how much the longest wait of a run was lengthened, in seconds, as a mean of the 300. Troubles last 7 s on average, and starving 13 s.

| Design | Batches queue | Slow link | Link slows gradually | Starved | Report is late | Node is mute | Freeze | Kill |
|---|---|---|---|---|---|---|---|---|
| Told, behind the batches | 4.9 | 9.7 | 6.5 | 15.1 | 9.3 | 3.9 | 9.3 | 3.2 |
| On a connection of its own | 6.0 | 9.0 | 8.0 | 15.1 | 10.0 | 3.7 | 9.3 | 3.2 |
| Also asked for | 6.0 | 9.1 | 8.1 | 15.1 | 10.1 | 7.0 | 9.4 | 3.2 |
| A slow answer is a delay | 6.1 | 9.6 | 8.6 | 15.1 | 10.0 | 7.0 | 9.3 | 3.2 |
| **Reports have tags** | 6.0 | 8.9 | 8.6 | 15.1 | 10.1 | 7.0 | 9.4 | 3.2 |

Those are for senders that do not name themselves. One that does, and is heard, is held by none of the doubts. A kill has since gone from 3.2 to 3.0 s:
word of a death had the 0.2 s to spare that only word which is renewed needs.

Tags gain nothing in these runs, where the link heals with the trouble. They are for a link that stays slow. Word lasts from when it is heard, so its echo
over such a link renewed it. With 200 ms each way to one node, another's death lengthened waits by 20.4 s without tags, and by 3.5 s with them. Release 0.3.0 passes word on in the same way, untagged.

## Chatter

Asking four times a second would add 33 calls a second to an idle node with 11 neighbours, which makes about 65. So a node asks once a second, as it did before,
unless some shard has had rows in the last 12 s. Answers spread that fact. After that time only waits of a minute or more can be running, and
they can spare the 0.75 s more that a silence then takes to show.

These were ruled out on paper:

| Option | Against |
|---|---|
| Every node reports to every owner, and silence holds | 5,000 messages a second for each of 1,000 nodes |
| Carry the word in Raft's heartbeats | They go only from leaders to followers, and word can be 20 kB |
| Treat silence as a delay that grows | A wait that begins late in a freeze would then be lengthened by the whole freeze again |
| Treat a slow answer as an outage | A link that stays slow would stop waits for ever |

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| A sudden slow link needs slow answers to be counted | It does not: the first answer is overdue, and the node's own late requests then keep the clock behind. Only a link that slows gradually, with no request on it, tells the designs apart |
| Waits are back to normal within 8 s of a trouble's end | That was the test's first bound. Delays that keep coming back are remembered for up to 30 s, in every design, and the worst run took 20 s |

## What is left

A node that is silent for over 15 s is taken to hold nothing, since its senders have gone elsewhere by then. One that waits longer for such a node, and never
retries, can miss its wait. Holding on would let a machine that has vanished stop every HTTP operator's waits until somebody removes it.

A second look found no better rule. A position that lies in a frozen node and one that is lost for good give the other nodes the same input.

| Option | Against |
|---|---|
| Hold until the node is removed or rebuilt | In a cluster of three that is never. Every HTTP device with a gap, or that is first heard or wakes, would give no alert meanwhile |
| A longer limit | The case only moves, and each lost machine delays those alerts for longer |
| Hold while the node's kernel still accepts connections | That tells a stopped process from a dead machine, but not from a paused machine or a cut link, and not whether it holds anything or will ever thaw |
| Have the thawed node refuse what it held | The sender's retry is just as late |

So the position comes late, and corrects the record. `ComingBackIT.afterALongerFreezeTheyComeLateAndCorrectTheVisits` has both situations in one freeze of 28 s.

## On real nodes

These are all the runs of the fault test that were made with this rule, each on three nodes that shared four cores of a very busy machine with the load.
Promises 1 to 4 and 6 held in each. The first two came before links were given [the time that their bytes need](bugs/slow-link-large-post-always-503.md).

| Seed | Options | Positions | Slowest alert |
|---|---|---|---|
| 36101 | `--only slow-links,starve,rollout --count 9 --scale 0.0002` | 92,058 | 15.8 s |
| 36100 | `--upgrade-from` 0.3.0, `--only pause,kill,cut --count 3 --scale 0.0001` | 25,455 | 1.9 s |
| 36102 | `--only slow-links,starve,rollout,kill,pause,cut,cut-one-way,drop --count 12` | 167,822 | 4.9 s |
| 36103 | `--also slow-links,starve,rollout --count 19 --scale 0.0002` | 98,601 | 21.1 s |

The fault test sends by the Java client, which names itself and goes straight to owners. So it leans less on word between nodes than HTTP senders do, and the
new kinds were not run against 0.3.0 to see them fail.

## The closing runs

These ran on a busy machine, on builds with the new order stage.

| Run | Result |
|---|---|
| The 36 scripts on slow links, waits and losses | 35 were right. In the other, the new cluster was not healthy within 120 s, and the script deleted its logs. It was right when run again, and 25 more starts with its rig took 11 to 18 s, so the cause is unknown. One start in about 250 had hung before |
| A live sender's wide batch | Right |
| 160 shards on four cores, seeds 51 to 54, with 420 s allowed for the verdict in place of 150 | Every promise but 5 held. All 160 shards had an owner, and entries were logged, in every sample. The slowest alerts took 62 to 65 s |
| The fault test with slow links, starved nodes and rollouts, seeds 36201 to 36203 | Held. The slowest alerts took 51, 42 and 28 s |
| The upgrade from 0.3.0, seed 4101 | One device broke promise 6, because [its backlog waited past the change of rules](bugs/upgrade-rehearsal-blames-waiting-backlogs.md) |

## Every case that lengthens a wait

These details of 0.4.0 go with [the manual](../docs/operating/overload.md).

A wait runs down only on evidence that nothing of ours is behind it. Each node asks the nodes with which it shares a shard what they know
to be held up: four times a second while the cluster takes positions, and once a second otherwise. An answer that is 0.5 s overdue counts as an
outage, and so does a node's failure to look at its own requests for 0.6 s.

**The clock of waits stands until it trails the present by the delay, and then runs again.** A delay of up to 0.5 s is not counted.

| What happens | A wait |
|---|---|
| Saves take a steady time d | Is lengthened once, by 2d at most |
| A sender falls further and further behind | Runs as fast as its positions are saved |
| Nothing is saved | Stands still |
| A node is slow to look at its sockets, as when it is cold and starved of CPU | Is lengthened for every operator, by the last four turns of the node's event loop, up to 15 s |
| A sender waits for its key to be checked, because the key is too new for its node | Is lengthened for every operator, by up to 15 s |
| A node's answers take a steady time d, as over a slow link | Is lengthened once, by about d. This spares operators whose senders all name themselves and have been heard in the last 0.5 s |
| A late sender falls silent on a shard | Stands still for as long as its last batch was old, up to 15 s. Beyond that, it stands during an outage, or while any node holds rows of that sender as old as the silence |
| Any shard refuses the operator's live positions, except for a limit | Stands still, until 3 s after the last refusal |
| Backlog waits for credit, takes over 2 s or is refused | For a backlog, starts again when that ends. Live devices' waits run on |
| There is an outage | Stands still, unless each of the operator's senders names itself and has been heard in the last 0.5 s |

A sender that mixes operators, a **gateway**, holds up only the operators that it has carried to that shard. If a shard's gateways carry over 256 operators between
them, large ones that are late at the same time share the longest of their delays. Each Kafka source with no operator is a gateway. HTTP requests with the admin key count as one
until their rows are read. After that, a request or an MQTT connection of up to 64 operators holds up just those. A delay counts for every operator if over 512 have it, each by its own sender, if over 256 gateways are late at once, or if
the names of a gateway's operators pass 96 KiB, which is about 5,000 of them.

| Outage | Lasts |
|---|---|
| A hand-over, a split or a first election | 0.4 s on that shard |
| A shard has had no owner for 0.5 s | Until 0.6 s after it has one; 3 s after, if that took over 3 s or it restarted. 15 minutes at most |
| A node dies | 3 s. For the operators of Kafka sources, the consumers' session time-out and 5 s |
| A node is frozen, starved or cut off | Until 3 s after it answers again, or 0.6 s after a hiccup of under 2 s. 18 s at most |

That holds for any member, with or without replicas. A node that has not reached most of a shard's replicas for 6 s answers 503 at once for that shard, so nothing lies there when waits run again.
After a slow link or a starved node has recovered, waits can stay lengthened for up to about 20 s.

A shard remembers a named sender for 15 minutes, and an operator that has other senders for a day.
