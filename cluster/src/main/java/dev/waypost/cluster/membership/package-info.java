/// Ties its subpackages together: a node's chores, the control leader's, and an administrator's
/// orders.
package dev.waypost.cluster.membership;
