/// What a replica stores and applies: one shard's log, and the engine and history that follow from
/// it.
///
/// Everything that can affect an alert is in the [Entry]. A replica knows of its owner's decisions
/// only through [Ownership].
package dev.waypost.cluster.shard;
