# Liveness apart from load

Subject: Replication and failover. Status: current.

## Problem

Heartbeats and votes shared one connection and one thread with relayed batches, and a heartbeat was a whole Ratis append, behind locks that are held while the disk works.
Under overload, owners were deposed for being busy, and each election added to the load.

## What was built

| Question | Options | Choice |
|---|---|---|
| How does a connection reach its own thread? | A second port; the name in the TLS hello; one byte ahead of TLS | The byte. A port would change every firewall rule, and a connection cannot safely change threads in mid-handshake |
| What is a heartbeat? | An empty append on the new connection; a message of our own | Our own, which restarts the follower's timer and takes no lock |
| When does a slow owner go? | Before: when 0.8 s behind a follower's disk | When its disk completes nothing for 0.9 s, and the others are a majority. If Ratis refuses the hand-over, it falls silent |

My first reader of that byte set the receive buffer to one byte and then set it back. Netty keeps the first setting, so 9 MB took 24 s.

## How long an election takes

Twenty groups in one JVM, each losing its leader ten times to a silent cut, half of the time with one follower an entry behind. Milliseconds from the cut to the next
acknowledgement, on an 8-core virtual machine. Two runs each of 200 failovers, the last row on a second machine of the same kind. [Failover](experiments/Failover.java) is the program.

| | Median | p90 | p99 | Slowest |
|---|---|---|---|---|
| 0.1.0: stand after 0.5 to 1.6 s | 982; 1,065 | 1,592; 1,697 | 1,937; 2,367 | 2,011; 2,665 |
| Stand after 0.75 to 1 s, and a tie-break in the pre-vote | 932; 1,016 | 1,832; 1,945 | 2,804; 2,870 | 3,577; 3,580 |
| That, and a candidate's calls end with its candidacy | 930; 930 | 1,030; 1,023 | 1,126; 1,104 | 1,161; 1,118 |

I narrowed the window to cut the tail, and raised its start because pauses of 0.6 s on one-core nodes were causing elections. The tail got worse. I blamed split votes, which
traces did show, and added the tie-break. The tail stayed. Tracing roles again showed a vote granted at once, and the winner taking office 0.8 s later: Ratis answers a vote
only when the voter's own election has stopped, and that was waiting for the frozen node. A narrow window makes two candidates the usual case. Now a candidate's calls end
when it stops being one.

## What an idle cluster costs

Three nodes with 12 shards on that machine, 40 s after starting, in turns, from the scheduler's own counts. Thousandths of a core.

| | All | Without the compiler | Wake-ups a second | Threads |
|---|---|---|---|---|
| An append to each follower every 150 ms, and Ratis's pause monitors | 1,477; 1,338 | 870; 879 | 2,850; 2,837 | 713; 736 |
| One bundle of heartbeats to each node, and no monitors | 832; 793 | 543; 532 | 1,591; 1,596 | 691; 687 |

What is left is flat. The largest item of Ratis's is a thread for each replica that polls every 100 ms, which no setting changes.

Under load there are no heartbeats to save. At scale 1, peer connections and the log's writer are about 13 to 16% of the CPU. The log's network thread spends half of its time in TLS and sockets, and a fifth in Ratis. Each entry still wakes about
twenty threads. Running Ratis's reply on the writer's thread would save about 1.4% by the profile, for one more private field, and was not built. Fewer entries are the larger lever.
