/// What keeps the stored history bounded and sound: retention, scrubbing and repair.
package dev.waypost.cluster.upkeep;
