/// Saving again the positions that a replica had to drop from its log.
package dev.waypost.cluster.rescue;
