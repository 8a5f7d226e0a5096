/// Founding a new cluster from a backup.
package dev.waypost.cluster.restore;
