/// Going on without a quorum, when an administrator says so.
package dev.waypost.cluster.membership.override;
