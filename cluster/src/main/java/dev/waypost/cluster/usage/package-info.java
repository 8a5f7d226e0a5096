/// Counts what each operator has, and keeps the node's verdicts and metrics in step with it.
package dev.waypost.cluster.usage;
