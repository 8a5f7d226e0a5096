/// What a node says of itself, for those that plan moves or tell the status.
package dev.waypost.cluster.membership.report;
