/// Breaks a cluster of real processes on a seeded schedule, and checks that no promise breaks too.
package dev.waypost.fleet.faults;
