# Open: delays that no simulation shows

These rows of the known issues name no test. A test that is expected to fail must fail on every run and on any machine. Our simulations have a clock of their own, and are told what each piece of work costs.
So where the cost of real code is the whole fault, a simulation would only give back the cost that it was told, and would go on failing after a fix. Where the cause is unknown, there is nothing to simulate.

| The delay | Where it is described | Why no test shows it |
|---|---|---|
| A shard with no standby fails over slowly | [Owners first](../owners-first.md) | It is the time that loading a checkpoint and replaying a round take on full cores |
| Nodes that all start at once can need over a minute | [Cold nodes](k11-cold-nodes-are-slow.md) | It is the speed of code that is not yet compiled |
| A small cluster that loses a node in a storm takes minutes to drain | [Performance](../../docs/reference/targets.md#failures) | It is the storm's size divided by what the remaining cores can judge |
| With 1,000 senders and too little CPU or heap, p99 is 21 to 139 s | [Many small senders](../many-small-senders.md) | It is partly the compiler and the collector. The rest was not traced, and did not recur on a calmer machine |
| A node with narrow links keeps its shards while the others are behind | [Slow nodes](../slow-nodes.md) | The cause is inferred from one run. No simulation has both links and changes of owner, and a test of the rule alone could not say that moving the shards would be better |
| Devices that several gateways number in their own way are judged slowly | [Look-ups](../look-ups-that-filled-the-heap.md) | It is the time that real look-ups in the stored track take |
| Twelve cold nodes are late with 40M new devices | [Twelve machines](../platform-at-full-size.md) | It is the speed of cold code, and needs twelve machines |
| A rack that is lost among splits, or beside a starved node, makes all alerts late | [Twenty minutes](../platform-for-twenty-minutes.md#what-holds-up-the-slowest-alerts) | It is the time that splitting and loading engines take on slowed machines, and needs twelve of them |
| A shard of 1M devices stops for seconds as it splits | [Splits](large-shards-split-at-once.md) | It is the time that copying the state takes. That they take turns has a test |
| A small heap goes on growing under look-ups | [Look-ups](../look-ups-that-filled-the-heap.md#what-else-grew) | It is mostly open segments, and takes ten minutes to show |
| Devices still waited five minutes after an overload | [Settling](starved-cluster-does-not-settle.md) | It happened once. Its likeliest cause is fixed and has a test, and nothing else is known |
| 1,600 dead webhooks slow another operator on one core | [Each load at its limit](../everything-at-its-limit.md#nearer-the-limits) | It was seen only on one core, and has not been profiled |
| New devices' first alerts take up to 7 s on cold nodes | [Cold nodes](k11-cold-nodes-are-slow.md) | A wait must grow with slow saves, or a position that we delayed would miss it. So the fault is the slow saves, which are the speed of cold code |
| A thaw made alerts 15 s late | [The thaw](../thaws-and-lost-racks.md#the-thaw) | It happened once, on full cores. Neither a simulation nor three thaws beside a slowed node showed it |
| Senders that are far behind make other senders' alerts late | [Twelve machines](../platform-at-full-size.md) | It was seen once, and not traced. If it was the waits that stand for a late gateway's operators, that is intended, and `WaitClockTest` has it |
| Goodput falls under a tenfold overload | [Goodput](k19-overload-costs-goodput.md) | `OverloadSimulationTest` keeps nine tenths on all its seeds. What real nodes lose beyond that depends on the collector, the compiler and the sockets, which it lacks |
| A nearly full node stayed 7% over `--max-size` | [Its limit](max-size-never-frees-the-fullest-node.md) | It happened in one run of four, and nothing is known of its cause |
