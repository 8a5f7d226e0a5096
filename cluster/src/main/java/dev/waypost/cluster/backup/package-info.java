/// Copying a running cluster into a folder, and founding a new cluster from that folder.
package dev.waypost.cluster.backup;
