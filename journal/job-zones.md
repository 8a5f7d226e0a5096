# Job zones

Subject: Zones and the catalog. Status: current.

A dispatcher makes a zone for one truck and one load, and wants it to end by itself. In a trial of 0.3.0, 36 of a job's 52 webhooks were about other trucks.
The target is 2,000 such edits a second among 50M zones and 40M devices, at no cost to the devices that they do not name.

## Where a job zone is indexed

An ordinary edit raises its operator's last version. From then on each of that operator's positions asks whether its cell has changed, a pending date sends each to the slow
path, and the sweep goes through every row of every shard each few seconds. So filtering by device after the look-up by place would leave all of that cost in place.

`experiments/JobEditCost.java` runs one shard with 100,000 of one operator's 4M trucks (5,000 positions/s) and 500,000 zones, under 1,000 new jobs a second that each end
after 60 s. The figures are the thread's CPU in ms for each second of traffic, from four runs, on a machine that was busy with CI. Trust the ratios more than the values.

| Option | Ended by a delete | Ended by `effective_until` |
|---|---|---|
| No jobs | 1.8 to 2.4 | |
| By place. Measured as ordinary zones, so without the test of the id, and with 4,900 alerts more among 22,100 | 21 to 26 | 23 to 25 |
| By device, first form (two runs) | 5.8 | 4.5, 4.9 |
| **By device**, and a small version of job edits is recognised from its rows, with no summary built (two runs) | 4.4, 5.7 | 4.2, 4.5 |

The catalog's writer takes 2 to 4 µs an edit either way. What is left in the engine is about 1.3 µs for each edit on each shard: every shard reads each edit's devices to see whether it has one.

Options that were thought through and not built, so they have no numbers:

- **A grid for each device**, under a number of its own. It would keep a device with thousands of job zones fast. But it needs an `OperatorZones` for each of 40M devices.
- **A block of live jobs for each device, copied at each edit.** A reader would need no cache. An import of n zones for one truck costs n².

What was built: `DeviceJobs` chains, for each device, the revisions that name it, at 8 bytes a link and a hash slot for each device. The engine flags a named device, and keeps a
`JobList` of the bounds of those that are not over. The list is a cache: it knows which views it serves, and is read again from the chain when a view goes back. `JobSweep` goes to the
named devices by key. Job revisions are in the grid too, under a second number of their operator, only so that the map and `contains` find them.

To a device that it does not name, a revision is a deletion. That one rule gives adding and dropping, and it is all that the reference model needed.

## How a zone ends

| Option | For | Against |
|---|---|---|
| A field of the revision | One revision for one save | Every place that asks which revision governs must learn that one can stop governing with no successor. The exit has no revision of its own |
| **A pending delete, saved with the shape** | The engine, the sweep, `replay` and re-judging need nothing. "An edit keeps the date unless it changes it" is what pending deletes do already | A save takes two revision numbers, and so does each later edit. `zone_properties` does not show the date |

The delete has a mark, so that reads can fold it back into `effective_until` and visits can say `expired`. An alert's six flag bits are all taken, so `ExitCauses` looks the
mark up in the catalog. Within one file a later state would override the pending delete, so `KeptEnds` repeats it.

The properties are fields of the binary record, and 0.3.0 kept unknown ones as JSON. So what it stored stays plain data with no special case. Only an export of history needs one: it marks such a revision, or `replay` would take the data for a rule.

## What went wrong

- A first design cached "nothing changes for this device until time t". It was dropped before it was written, because a back-dated or undated revision can void that for a device that
  neither it nor its predecessor names. The cache now holds only which revisions name the device and their bounds, and nothing but a new naming changes that.
- The simulation with jobs differed from the model on 77 of 2,499 seeds. On 76 of them the same story without jobs differs too, which is the order stage's known disagreement with the model, so those seeds say nothing about jobs.
  Seed 1,140 was a real bug: the copy of a quiet device lives in a world with no clock, so a job's date never seemed to have come for it.
- With jobs, 250 seeds each of the other three comparisons passed: any order of arrival, replicas through restores and splits, and replicas under strain.
- The reader took `effective_until` after the step that removes known properties, so it was always absent. Its test found that.

## Fleets that use none of this

A position tests one flag of its row in a few more places, and a device has 4 bytes more. `simulate all` and `simulate rough` with edits wrote the same files before and after, and `replay` gave the same alerts byte for byte.

## What remains

- The cost of an edit grows with the number of shards, at about 2.6 ms/s for each shard replica at 2,000 edits a second. For 256 of them that is two thirds of a core. A slot in each link, or one list of slots for each version and node, would remove it.
- Three costs of any stream of edits are untouched, and all devices pay them: `Operators.configure` visits every operator of a shard at each new version, `Arrivals.stamp` searches the versions for a position that is older than the last edit, and `ReadAhead.edits` runs while edits are recent. The experiment has one operator, so it hides the first.
- `Device.JOBS` is never cleared, so a truck that once had a job pays a cache miss or two for each position. A device's job zones are scanned one by one, and neither their number nor that work is limited or metered.
- A restore, a new device and a re-judging read the device's whole chain, which only compacting the catalog will shorten.

## What was never run

- The main number, or any timing on a quiet machine. That other fleets lose no speed is argued from the code alone.
- The fault test, which has no job zones. `JobZonesIT` takes one through a node's death to a webhook and to `replay`, and `StoredDataIT` opens what 0.3.0 itself stored under these names.
