/// What a shard's owner decides: which batches go into the next entry, when it is logged, and how
/// much time counts against waits. All of it is thrown away when the replica stops being the owner.
package dev.waypost.cluster.owner;
