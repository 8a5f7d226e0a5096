/// Our own delay, and how it lengthens the waits for missing positions.
///
/// Two sources tell of it: [Senders] give the age of their batches, and every node reports the
/// [Holdup]s of the requests that it has not answered. [WaitClock] applies one rule to both. A wait
/// runs down only on such evidence: where it is missing or late, [Gossip] reports that instead.
package dev.waypost.cluster.delay;
