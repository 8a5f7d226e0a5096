/// Judges past periods again, and saves imported history for that.
package dev.waypost.cluster.recompute;
