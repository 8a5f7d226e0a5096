/// Operators' groups of devices: today's members in the control tables, and their past in the
/// shards.
package dev.waypost.cluster.group;
