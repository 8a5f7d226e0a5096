/// Housekeeping that no failure ends.
package dev.waypost.cluster.chore;
