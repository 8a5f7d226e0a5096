/// Benchmarks of a cluster and of the engine alone. Each run checks its own alerts.
package dev.waypost.fleet.bench;
