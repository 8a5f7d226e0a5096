/// What keeps one operator from harming another: a node's [MemoryBudget], each operator's [Limit]s,
/// and the [Verdicts] that admission draws from both.
package dev.waypost.cluster.limit;
