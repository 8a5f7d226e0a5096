/// What the nodes' reports say of the whole cluster.
package dev.waypost.cluster.membership.status;
