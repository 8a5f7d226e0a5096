/// Moves old history to a bucket, and deletes the objects that no replica needs.
package dev.waypost.cluster.archive;
