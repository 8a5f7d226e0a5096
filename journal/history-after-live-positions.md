# History that is sent after live positions

Subject: Visits and recomputing. Status: current.

In 0.3.0, `send --wait` of a year's history after a few live positions saved 727,521 rows, gave no visit and exited 0.

The first plan was to have `send` count the rows that are over a day older than their device's present. That needs no help from the cluster, but cannot tell
history from a file that is sent again, which is harmless. It was not built.

The review of late positions turned out to have no limit of age. For four trucks, a year after seven live positions each gave all 2,920 visits in 13 s, and
January after February gave all 62. So only the stretches that a review gives up were left: those of over 250,000 positions, or with unsound times. A shard now
notes those that are over a day old, and `send` asks for them, counts its own rows of those days, and exits 1.

Stretches of less than a day are left out, so that a tracker's wrong clock does not fail a command. When the same year was sent twice, one truck's review was
given up for its 365,000 rows, copies included, and `send` exited 1 although every visit was there.
