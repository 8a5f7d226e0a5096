/// Where replicas and owners should be, and how they get there.
package dev.waypost.cluster.membership.placement;
