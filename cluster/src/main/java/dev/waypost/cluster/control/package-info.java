/// The control group: small versioned tables of members, placement, keys and sinks, which every
/// node mirrors so that positions keep flowing while the group is down.
package dev.waypost.cluster.control;
