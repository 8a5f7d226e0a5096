/// How nodes found or join a cluster, and how replicas and owners are spread over them.
package dev.waypost.cluster.membership;
