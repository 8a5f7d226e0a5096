# The journal

Each entry has one decision: the problem, the options with their numbers, and what failed.
It tells of the code as it then was. [experiments/](experiments/) has the programs and the designs that lost.
[index.py](index.py) writes this page from the line under each entry's title.

## Order and clocks

| Entry | Status |
|---|---|
| [A fault needs a contradiction](a-fault-needs-a-contradiction.md) | Current |
| [A wild time in a young count](a-wild-time-in-a-young-count.md) | Current |
| [Deciding at a batch's end, and by the whole way](deciding-at-a-batchs-end.md) | Current |
| [First runs, hidden outages and corners](first-runs-hidden-outages-and-corners.md) | Current |
| [Hearing a device by its beat and its places](hearing-a-device.md) | Current |
| [Places alone change no order](jumps-among-held-positions.md) | Current |
| [A late visit that ends in a margin waits for its device](late-visits-that-end-in-a-margin.md) | Current |
| [The order of a live device](live-order.md) | Current |
| [Live positions beside a backlog](live-positions-beside-a-backlog.md) | Current |
| [Lone positions that others bear out](lone-positions-that-are-not-wild.md) | Current |
| [Looking up each position that may be a copy](looking-up-each-position.md) | Current |
| [Telling a replay from a clock that was set back](looking-up-replays.md) | Current |
| [A position that a backlog has lost is a small gap](losses-in-a-backlog.md) | Current |
| [Telling users what a clock leaves in doubt](marks-of-doubt.md) | Current |
| [The order stage names its guesses](naming-guesses.md) | Current |
| [Old or new: counters and clocks that go wrong](old-or-new.md) | Superseded by [runs-and-holes](runs-and-holes.md) |
| [The new order stage was taken out once](order-stage-taken-out.md) | Superseded by [hearing-a-device](hearing-a-device.md) |
| [Hearing a tracker by its beat](processions.md) | Current |
| [Repeats after a silence](repeats-after-a-silence.md) | Current |
| [Runs and holes: one model for order](runs-and-holes.md) | Current |
| [A second look at the cases that cannot be decided](second-look-at-undecidable-cases.md) | Current |
| [The order that a sender states wins](stated-order.md) | Current |
| [Successions of single positions](successions-of-single-positions.md) | Current |
| [One search for the likeliest way](the-likeliest-way.md) | Current |
| [Three kinds of wrong journey that look-ups settle](three-kinds-settled-by-look-ups.md) | Current |
| [Holding positions while a gap is open](waiting-for-gaps.md) | Current |
| [Waiting for hidden gaps](waiting-for-hidden-gaps.md) | Current |
| [What places say of order](what-places-say-of-order.md) | Current |
| [A time that leaps: silence or nonsense?](wild-times.md) | Current |
| [Which zones a device has left since it was first heard](zones-left-since-first-heard.md) | Current |

## Jitter and alerts

| Entry | Status |
|---|---|
| [Speeds whose unit is a guess](guessed-speeds.md) | Current |
| [Filter each device's track, then keep a margin for each pair](jitter.md) | Current |
| [Silence, speeding and the nearest devices](silence-and-speeding.md) | Current |
| [Speeds and steps that mislead](speeds-and-steps-that-mislead.md) | Current |
| [What a receiver does at a stop, and after a sleep](stops-and-sleeps.md) | Current |
| [An average that trails, a linger just outside, and leaps](trailing-averages.md) | Current |
| [Near an edge, wait and date back](yards.md) | Current |
| [What a zone edit does to a device](zone-edits.md) | Current |

## Zones and the catalog

| Entry | Status |
|---|---|
| [Compacting the zone catalog](catalog-compaction.md) | Current |
| [The catalog group orders records, and every node keeps them](catalog-replication.md) | Current |
| [Catalog storage: a mapped journal, not tiles from RocksDB](catalog-storage.md) | Current |
| [The cell index: a hashed grid, with tiles only where it is crowded](cell-index.md) | Current |
| [Patches: the edges near a place, in place of its zones](edge-patches.md) | Current |
| [Committing zone edits in groups](edits-in-groups.md) | Current |
| [Exact geometry, the same on every CPU](exact-geometry.md) | Current |
| [The port files: many small costs, and no large one](hot-cells.md) | Current |
| [Job zones](job-zones.md) | Current |
| [Pending revisions, and replaying an export](pending-revisions.md) | Current |
| [The fullest disk decides whether an edit is taken](the-fullest-disk-decides.md) | Current |
| [What one operator's zones may cost everyone](zone-costs.md) | Current |
| [Who changed a zone, and which zones hold a point](zone-editors.md) | Current |
| [How the zone index and journal are laid out](zone-index-layout.md) | Current |
| [Knowing a zone's history after it is dropped](zone-traces.md) | Current |

## The engine's state and speed

| Entry | Status |
|---|---|
| [A backlog as one run gains a twelfth, and not a half](a-backlog-as-one-run.md) | Current |
| [Testing shapes in the look-ahead gains nothing](answers-in-the-look-ahead.md) | Current |
| [Laying out four million devices](engine-memory.md) | Current |
| [Episodes in flat cells](flat-episodes.md) | Current |
| [Look-ups that filled the heap](look-ups-that-filled-the-heap.md) | Current |
| [What else an ordinary position costs](memory-of-the-first-pass.md) | Current |
| [What one judgment of live traffic costs](one-judgment.md) | Current |
| [The ordinary position: a third off, and no single cause](ordinary-positions.md) | Current |
| [Devices' pasts on disk](pasts-on-disk.md) | Current |
| [Positions that keep step go by their number](positions-in-step.md) | Current |
| [Pasts that rest](resting-pasts.md) | Current |
| [A shard is judged in slices](slices.md) | Current |
| [One form for a shard's state, packed in one pass](state-in-one-form.md) | Current |
| [A backlog's rows skip the sorting](uploads.md) | Current |
| [Ordinary positions go through vectors](vector-lanes.md) | Current |

## Visits and recomputing

| Entry | Status |
|---|---|
| [Placing a backlog by our own clock](backlogs-by-our-clock.md) | Current |
| [Publishing only what new input changes](control-runs.md) | Current |
| [Late positions correct visits, by judging saved track again off the live path](correcting-visits.md) | Current |
| [History that is sent after live positions](history-after-live-positions.md) | Current |
| [The engine mends a straggler, so that nothing is left to review](mending-stragglers.md) | Current |
| [A busy node shelves reviews, and drops none](no-review-left-out.md) | Current |
| [One way of judging a saved track again](one-timetable.md) | Current |
| [Recomputing a period, and importing history](recomputing.md) | Current |
| [Recorded runs of visits, corrections and erasures](recorded-runs-of-visits.md) | A record of runs |
| [A node with many reviews lets the engine mend first, and repeats fewer](reviews-of-aged-devices.md) | Current |
| [Reviews that lack the device's past](reviews-without-the-past.md) | Current |
| [One test of the saved track says whether its clock is sound](sound-clocks.md) | Current |
| [What an export must tell `replay`](what-an-export-tells-replay.md) | Current |
| [Whether a review names all that it gives up](what-reviews-name.md) | Current |

## Erasure

| Entry | Status |
|---|---|
| [What an erasure leaves of a device](erasing-only-the-period.md) | Current |
| [Erasing an operator's zones](erasing-zones.md) | Current |
| [Erasing a device's history](erasure.md) | Current |
| [What is stored, and what it owes](state-against-duties.md) | Current |

## Replication and failover

| Entry | Status |
|---|---|
| [A fast start](a-fast-start.md) | Current |
| [A standby writes the devices of a checkpoint itself](a-standby-writes-its-own-devices.md) | Current |
| [A cold start, and what did not shorten it](cold-start.md) | Superseded by [a-fast-start](a-fast-start.md) |
| [Resting standbys are deleted](deleting-resting-standbys.md) | Current |
| [A living majority must get a leader](elections.md) | Current |
| [An owner, a standby and a keeper](fixed-roles.md) | Current |
| [Judging once: hand-offs to the standby's memory](hand-offs.md) | Superseded by [deleting-resting-standbys](deleting-resting-standbys.md) |
| [Liveness apart from load](liveness.md) | Current |
| [Undoing the loss after a disk went back](overruled-entries.md) | Current |
| [Owners get the cores](owners-first.md) | Current |
| [The replicated log: Ratis, with our own transport and checkpoints](replicated-log.md) | Current |
| [Restarts, returns and splits at the full load](restarts-and-splits-at-full-load.md) | Current |
| [Saves between checkpoints, and fewer checkpoints for keepers](saves.md) | Current |
| [Splits in turns and in the background](splits-in-the-background.md) | Current |
| [A split hands its slices over](splits.md) | Current |
| [A stale owner cannot alert, because it cannot commit](stale-owners.md) | Current |
| [The slowest alerts of a thaw and of a lost rack](thaws-and-lost-racks.md) | Current |
| [Knowing what is on disk](what-is-on-disk.md) | Current |
| [Where a restart's time goes](where-a-restart-goes.md) | Current |
| [Followers rest on a busy shard](who-evaluates.md) | Superseded by [fixed-roles](fixed-roles.md) |

## Membership and upgrades

| Entry | Status |
|---|---|
| [Clients and racks](clients-and-racks.md) | Current |
| [A folder that cannot be trusted becomes a new node](coming-back.md) | Current |
| [A time that is in doubt dates nothing and erases nothing](doubtful-times.md) | Current |
| [Getting the rules of earlier releases out of the engine](freezing-the-old-engine.md) | Current |
| [The Helm chart](helm-chart.md) | Current |
| [How long a node with an old or empty disk must wait](old-and-empty-disks.md) | Superseded by [waiting-for-an-administrator](waiting-for-an-administrator.md) |
| [Placement: a pure planner, and owners that carry out its plan](placement.md) | Current |
| [One engine for rules 4 and 5](provisions.md) | Current |
| [A node that is slow but alive](slow-nodes.md) | Current |
| [Upgrades: the first release must already behave well](upgrades.md) | Current |
| [Waiting for an administrator](waiting-for-an-administrator.md) | Current |

## Waits and overload

| Entry | Status |
|---|---|
| [What an operator can do by choosing ids, and replacing the admin key](chosen-ids.md) | Current |
| [Keeping a sender's order through failures](client-order.md) | Current |
| [When waits stand still](cluster-wide-waits.md) | Superseded by [our-delay](our-delay.md) |
| [Credit in place of refusing](credit.md) | Current |
| [Each kind of load at its limit](everything-at-its-limit.md) | Current |
| [A wait runs down only on evidence](evidence-for-waits.md) | Current |
| [Garbage is charged what it costs](garbage-is-metered.md) | Current |
| [A late shard, and senders over HTTP, MQTT and Kafka](late-shards-and-the-other-ways-in.md) | Current |
| [One plan of a node's memory](memory-plan.md) | Current |
| [Metering the judging](metered-judging.md) | Current |
| [One late shard holds up no other](one-late-shard.md) | Current |
| [One rule for our delay](our-delay.md) | Current |
| [Overload: refusing is not free](overload.md) | Current |
| [Queues that we cause at senders which do not report them](queues-that-we-cause.md) | Current |
| [What a backlog costs a whole node](the-cost-of-a-backlog.md) | Current |
| [Who is last in a storm, and which waits may end sooner](who-is-last-in-a-storm.md) | Current |

## History and backups

| Entry | Status |
|---|---|
| [Backups in a bucket](backups-in-a-bucket.md) | Current |
| [History in a bucket](history-in-a-bucket.md) | Current |
| [How history is laid out on disk](history-layout.md) | Current |
| [History is coded once, and merged without coding it again](history-once.md) | Current |
| [Alert segments have indexes, for reviews and for reads that used to scan](indexes-of-alerts.md) | Current |
| [Saying that a period is no longer whole](periods-cut-by-retention.md) | Current |
| [The position archive: one bit stream per device, coded when a segment is written](position-archive.md) | Current |
| [Stamps after a wrong clock](stamps-after-a-wrong-clock.md) | Current |

## Requests, files and sinks

| Entry | Status |
|---|---|
| [A sign-out that Back cannot undo](console-sign-out.md) | Current |
| [Data lost at the edges](edges-that-lose-data.md) | Current |
| [A feed cursor that is short at any size, with nothing stored](feed-cursor.md) | Current |
| [An OpenAPI file that clients can be generated from](generated-clients.md) | Current |
| [Hours, groups, totals and shared sites are worked out at read time](hours-groups-and-totals.md) | Current |
| [Where the list of malformed messages lives](malformed-list.md) | Current |
| [Making a sink cost what it delivers](many-sinks.md) | Current |
| [What a sink holds while its receiver fails](pages-of-sinks.md) | Current |
| [Reading files](reading-files.md) | Current |
| [Refusing mistakes by name](refusing-mistakes.md) | Current |
| [`replay` of a file whose rows are in no order](replay-of-files-in-no-order.md) | Current |
| [Reading what real senders send](senders.md) | Current |
| [The tags of an alert whose revision is gone](tags-of-alerts.md) | Current |
| [Visits and sinks are both readers of the alert log](visits-and-sinks.md) | Current |
| [A webhook's addresses, headers and secrets](webhook-secrets.md) | Current |
| [The webhooks of a new fleet](webhooks-of-a-new-fleet.md) | Current |
| [A zone's properties on alerts and visits](zone-properties-on-alerts.md) | Current |

## The data path's speed

| Entry | Status |
|---|---|
| [What a byte costs between the socket and the engine](byte-cost.md) | Current |
| [Brief chores run in turn on one tick](chores-on-one-tick.md) | Current |
| [What a row costs outside the engine](decode-once.md) | Current |
| [What an entry costs: batch interval, shard count and the collector](entry-cost.md) | Current |
| [Fewer entries, and a cheaper mark](fewer-entries.md) | Current |
| [The newest positions lie in bins of words, whose memory is used again](head-in-bins.md) | Current |
| [A standby keeps its rows packed, and a capture works on blocks](history-and-captures-again.md) | Current |
| [Many small senders](many-small-senders.md) | Current |
| [One batch for the log, the engine and the history](one-batch.md) | Current |
| [One position a message](one-position-a-message.md) | Current |
| [Packing the rows of a log entry](packed-entries.md) | Current |
| [A shard's watch brings the alerts with it, and readers ask a few at a time](pushing-alerts.md) | Current |
| [Reading senders at the owners' turn](reading-on-the-turn.md) | Current |
| [Passing over a row without decoding it](row-ends.md) | Current |
| [Rows are lined up before they are coded, and the engine's waits only move](waits-for-memory-at-full-size.md) | Current |
| [What each way in costs](ways-in.md) | Current |
| [What a node pays at any rate](what-a-node-pays.md) | Current |

## Measurements

| Entry | Status |
|---|---|
| [The storm, the main number, a new node and a restart: 0.7.0 beside 0.6.0](0.7.0-beside-0.6.0.md) | A record of runs |
| [The baseline, and what changed after it](baseline.md) | A record of runs |
| [0.6.0 beside Flink with Kafka, and its other ways in and out](beside-the-peers-and-0.5.0.md) | A record of runs |
| [Where the audit's calm p99 comes from](calm-p99-of-the-audit.md) | A record of runs |
| [What the fixes of 0.5.0 cost](cost-of-the-fixes-of-0.5.0.md) | A record of runs |
| [What the fixes of 0.6.0 cost](cost-of-the-fixes-of-0.6.0.md) | A record of runs |
| [What the fixes of 0.3.0 cost](cost-of-the-fixes.md) | A record of runs |
| [What the new order stage and corrected visits cost](cost-of-the-new-order-stage.md) | A record of runs |
| [A kill, a freeze and the storm: 0.6.0 beside 0.5.0](disasters-of-0.6.0.md) | A record of runs |
| [Kills, returns, restarts and the storm on three machines](disasters-on-three-machines.md) | A record of runs |
| [The figures of release 0.1.0](figures-of-0.1.0.md) | A record of runs |
| [The figures of 0.2.0 and 0.3.0](figures-of-0.2.0-and-0.3.0.md) | A record of runs |
| [The runs behind the figures of 0.4.0](figures-of-0.4.0.md) | A record of runs |
| [All three disasters on three small machines](full-scale.md) | A record of runs |
| [The main number of 0.6.0](main-number-of-0.6.0.md) | A record of runs |
| [The main number: where 0.2.0 stands, and why](main-number.md) | A record of runs |
| [From 6 to 100 machines: what held, and what did not](many-nodes.md) | A record of runs |
| [How the benchmark measures](measuring.md) | Current |
| [The platform at full size](platform-at-full-size.md) | A record of runs |
| [The platform before 0.7.0](platform-before-0.7.0.md) | A record of runs |
| [The platform for twenty minutes, an aged fleet, and 24 nodes](platform-for-twenty-minutes.md) | A record of runs |
| [The platform on twelve machines, and 6 nodes against 24](platform-on-twelve-machines.md) | A record of runs |
| [The platform workload](platform-workload.md) | Current |
| [Where a position's time goes at scale 1](profile-of-the-whole-fleet.md) | A record of runs |
| [A fleet that misbehaves](rough-workload.md) | Current |
| [Settings of the JVM in the main number's own run](settings-of-the-jvm.md) | Current |
| [A simulator that stores nothing, and a truth that can be argued with](simulator-and-truth.md) | Current |
| [The storm on six nodes](the-storm-on-six-nodes.md) | A record of runs |
| [Two figures that looked like held positions](two-misleading-figures.md) | A record of runs |
| [Where the time of the main job goes](where-the-time-goes.md) | A record of runs |

## Tests

| Entry | Status |
|---|---|
| [A second reading of the tests that changed](a-second-reading-of-changed-tests.md) | Current |
| [The manual is arranged by the reader's job](arranging-the-manual.md) | Current |
| [A second checker, written from the documentation](black-box-audit.md) | Current |
| [How long CI takes](ci-time.md) | Current |
| [A fault test that uses every feature at once](every-feature-at-once.md) | Current |
| [The fault test](fault-test.md) | Current |
| [Guards for the hot path that count, and do not time](guards-in-counts.md) | Current |
| [The outside check of slices, saves, vectors and the new filters](outside-check-of-0.6.0.md) | A record of runs |
| [The outside check of corrected visits](outside-check.md) | A record of runs |
| [Pinning what 0.5.0 decides](pinning-0.5.0.md) | Current |
| [Pinning what 0.6.0 stores and decides](pinning-0.6.0.md) | Current |
| [Running the manual](running-the-manual.md) | Current |
| [The finders' scripts before release 0.5.0](scripts-before-0.5.0.md) | A record of runs |
| [The finders' scripts before release 0.6.0](scripts-before-0.6.0.md) | A record of runs |
| [A second reading of the fixes of 0.6.0](second-reading-of-the-fixes.md) | A record of runs |
| [A second reading of the tests that the speed work changed](second-reading-of-the-speed-work.md) | Current |
| [Tests on a busy host](tests-on-a-busy-host.md) | Current |
| [The gate of sound trips](the-gate-of-sound-trips.md) | Current |
| [Tests that got weaker](weakened-tests.md) | Current |
| [What each of the project's tests covers](what-the-tests-cover.md) | Current |

## Bugs

[bugs/](bugs/) has a file for each. These are open:

- [a late backlog with no `seq`, or no times, can pass for live](bugs/a-backlog-at-its-own-pace-passes-for-live.md)
- [Two reads can look into every object of the archive](bugs/archive-is-read-whole.md)
- [A busy catalog runs out of numbers](bugs/busy-catalog-runs-out-of-numbers.md)
- [A busy node corrects single late positions up to an hour late](bugs/busy-node-corrects-late.md)
- [A compaction stopped all shards at once](bugs/compaction-stops-all-shards.md)
- [delays that no simulation shows](bugs/delays-that-no-simulation-shows.md)
- [No budget counted the dossiers](bugs/dossiers-are-not-counted.md)
- [an erasure that is ordered while the clocks are ahead drops later positions](bugs/erasure-by-a-fast-clock.md)
- [an erasure that is ordered while all clocks are behind lets late copies in](bugs/erasure-by-a-slow-clock.md)
- [A run of erasures stopped a webhook, and flooded it with repeats](bugs/erasures-starve-webhook.md)
- [in an upgrade, a fault can decide which release's rules judge a backlog](bugs/fault-in-upgrade-changes-a-backlogs-rules.md)
- [A device first heard at a high `seq` got no late visits from before that](bugs/first-heard-has-no-late-visits.md)
- [At one position in 30 s, a glitch early in a stop splits it](bugs/glitch-at-a-slow-rate.md)
- [Receivers that hang take all of a node's requests](bugs/hanging-receivers-take-all-requests.md)
- [cold nodes miss 5 s at p99, and saves resume slowly after all lose power](bugs/k11-cold-nodes-are-slow.md)
- [in a storm, an edit reaches some parked silent devices only when the storm has drained](bugs/k18-edit-waits-for-storm.md)
- [Noise near an edge gave wrong visits and lingers](bugs/k7-noise-near-an-edge.md)
- [Open after a crash: with many refused devices, a new Kafka reader saves rows again](bugs/kafka-many-refused-devices-repeat-rows.md)
- [large requests still end a node with a small heap](bugs/large-requests-still-end-a-small-node.md)
- [A parked device whose last position jumped got an edit only after an hour](bugs/last-position-that-jumped-hides-an-edit.md)
- [a late operator's devices are woken in vain](bugs/late-operators-timers-wake-in-vain.md)
- [One late shard made the alerts of all shards late](bugs/late-shard-holds-up-every-sender.md)
- [A move within a rack makes its shard depend on that rack for a second](bugs/move-within-rack-depends-on-it.md)
- [at QoS 1 or 2, a device over a limit holds up the others on its MQTT connection](bugs/mqtt-limit-stops-connection.md)
- [Stalled MQTT uploads held up live positions](bugs/mqtt-stalled-uploads-stop-live-positions.md)
- [history that is already past a new retention of under 8 hours stays too long](bugs/new-retention-keeps-old-history.md)
- [A revoked key read and sent positions through a node that had just thawed](bugs/ops-revoked-key-reads-through-thawed-node.md)
- [A reclassify comes back to every silent device while one is held up](bugs/reclassify-returns-to-every-device.md)
- [a recomputation that is applied while the clocks are ahead holds up later ones](bugs/recomputation-by-a-fast-clock.md)
- [One refused tracker made punctual fleets raise `silent`](bugs/refusal-at-a-limit-raises-false-silent.md)
- [Every checkpoint writes every remembered outage again](bugs/remembered-outages-fill-checkpoints.md)
- [A removal's episode tells the erased visit's zone](bugs/removal-tells-erased-zone.md)
- [A restore stops when its backup is replaced](bugs/restore-stops-when-backup-is-replaced.md)
- [A review undid the reboot of a tracker that sends batches](bugs/review-undoes-a-batch-trackers-reboot.md)
- [A row with no `seq` among numbered ones was never judged](bugs/rows-with-no-seq-among-numbered-ones.md)
- [Over slow links a large post failed on every try, and was stored again each time](bugs/slow-link-large-post-always-503.md)
- [A visit within a small gap gets no alerts after a minute](bugs/small-gaps-log-no-visit-after-a-minute.md)
- [while the stamps are ahead, a stop starts the ages of history again](bugs/stops-while-stamps-are-ahead.md)
- [An outage of the archive holds up a device's live alerts](bugs/store-outage-holds-live-alerts.md)
- [the engine and its reference model differ on one epoch](bugs/the-engine-and-its-model-differ-on-an-epoch.md)
- [with no `seq`, four gaps in a row hide a fifth](bugs/two-gaps-become-the-usual-interval.md)
- [A tracker with no times that restarted onto used numbers was not heard](bugs/untimed-restart-on-used-numbers-goes-deaf.md)
- [a very wide or an unnamed gateway holds up other operators' waits](bugs/wide-or-unnamed-gateway-holds-up-others.md)
