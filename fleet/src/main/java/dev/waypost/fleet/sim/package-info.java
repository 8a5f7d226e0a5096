/// Simulated devices: where they really are, what their receivers say, and when it arrives.
package dev.waypost.fleet.sim;
