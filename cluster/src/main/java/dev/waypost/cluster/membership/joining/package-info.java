/// How a node founds a cluster, joins one or comes back to it.
package dev.waypost.cluster.membership.joining;
