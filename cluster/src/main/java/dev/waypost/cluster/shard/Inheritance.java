package dev.waypost.cluster.shard;

import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.geo.ZoneCatalog;

/// The slices that a split hands to the new shard's replica on the same node, which then need not
/// load the checkpoint that holds the same.
///
/// @param ledger that of the new shard's first checkpoint
/// @param zones the catalog that the engine judges by
/// @param fromOwner whether this node owned the shard that has split
public record Inheritance(
    SlicedEngine engine, LogTally ledger, ZoneCatalog zones, boolean fromOwner) {}
