/// Copying a running cluster into a folder.
package dev.waypost.cluster.backup;
