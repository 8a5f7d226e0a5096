/// Disks and networks that fail on demand, for fault tests. It uses nothing but the JDK, so it can
/// be loaded into a node of any release.
package dev.waypost.chaos;
