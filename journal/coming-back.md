# A folder that cannot be trusted becomes a new node

Subject: Membership and upgrades. Status: current.

## Problem

Raft assumes that a voter's disk remembers. In earlier trials, both Ratis and SOFAJRaft lost acknowledged entries to this: stop B, write
through A and C, kill both, wipe C, start B and C. The two elect a leader that lacks the writes. An old copy of C does the same, and is harder
to see, because its files are valid.

## What decides trust

| Check | Catches | Misses |
|---|---|---|
| No `state/` folder | A wipe | |
| Checksum of the identity file | Damage to it | Damage inside a replica, which the Raft layer finds and rebuilds alone |
| Seal: the inode and change time of an empty file, recorded in the identity file | Any copy or restore by files, with no peer running | A block-level rollback |
| Generation: raised on disk every second, then told to the nodes that share a group, which save it | A rollback, if one peer that remembers answers | A rollback while all those peers are down |

The scenario above needs the seal. B stopped before the writes, so it may remember nothing later than the copy.

The first design had one marker file, written once. A file cannot hold its own change time, since writing it changes that, hence
two files. And a marker that never changes survives `rsync` from a backup, which rewrites only files that differ. So each generation makes a new
seal and deletes the old one. That costs three syncs a second on a thread of its own.

Comparing a peer's memory with the present generation is wrong too: a rolled-back node keeps counting, and passes the remembered value
after a while. A heartbeat therefore carries a random run number and the generation found at start, and a peer compares that one
when the run is new to it.

Asking the neighbours once at start is not enough: see [the bug](bugs/k13-rolled-back-disk-votes.md).

## A new owner or mode is no copy

Kubernetes runs `chgrp -R` and `chmod -R` on a volume at each mount, which moves every change time. Each restart then set a node's data aside, and a rollout took the cluster down.

| Option | Why not |
|---|---|
| The inode alone | ext4 gives a freed inode out again at once, so `rm -r data; cp -a backup data` can get the same one |
| The inode's generation number | It needs an ioctl, and not every file system has one |
| The inode and time of birth of a file | A backup made with `cp -al` keeps that very inode alive, and passes when it is moved back. The change time had caught this |
| The same of an empty folder (chosen) | A folder cannot be linked |

The recorded change time is also the time of birth, so the identity file keeps its format, and a seal of 0.3.0 bears the `chmod` of the upgrade itself. Where a file system keeps no
births, the JDK quietly gives the time of the last write, which `cp -a` preserves. So the check first sets a scratch file's time, to see whether its birth follows. If it does, a moved change time still breaks the seal.

## Readiness

`/readyz` asked only whether the shards placed on this node were current. A node with a new id has none, so it was ready at once. It now stands in for whoever it may be replacing.

| Who that is | Why not |
|---|---|
| The member at its address | A pod that advertises its IP address comes back at another |
| Also the id in its set-aside state | A wiped disk has none, and a clone of a live node would never be ready |
| Any silent member, at each probe | One dead node would take all others out of the load balancer |
| The member at its address, and those silent since it joined (chosen) | A node that is added while another is dead waits for that one's rebuild |

The catalog is compared with other nodes' copies and not with its leader, since that group's loss of a quorum must make nobody unready. For the same reason the control and catalog replicas
count only while someone leads them.

## What happens to a suspect folder

| Option | For | Against |
|---|---|---|
| Keep the node's id; blank each replica under a new incarnation | Heals without the control group | A second path beside the wiped disk's. A cloned machine would run under its original's id. The catalog and control copies need their own handling |
| Rename `state/` away whole; start as a new node (chosen) | One atomic rename, before anything is opened. From there on it is the wiped disk's path | Needs a control quorum to join. With three nodes that is the same two nodes that the shards need |

These were compared by reasoning; only the second was built.

The price is that moving every node to new disks makes all folders suspect at once. Three suspect nodes with the same `--join`
look just like three new ones, and would have founded an empty cluster over the user's data. So a folder with anything set aside never founds, and
`cluster override --data` brings the data back. It is a one-off command, not a flag of `node`, because a flag would stay in a service file and turn the check off for good.

## Founding

No `init` command: the same `node --join A,B,C` serves for the first start, restarts and later nodes. A cluster is founded only when every node of
that circle answers, is new, and reports the same circle, compared by id since one host has many names. A wiped node waits
while any of them is down. A wiped node with no `--join` listens for 2.5 s first, because its old neighbours send heartbeats to its address each second.

Heartbeats go to addresses and carry the sender's, so a cluster whose nodes all come back at new addresses finds itself through `--join`,
although the control group that records addresses has no quorum until it does.

## Evidence

`ComingBackIT` runs the wipe, the old copy and the rollback on real processes under load, and checks that B and C acknowledge nothing until A is back.
`DataFolderTest` and `MembershipTest` cover the checks one by one.
