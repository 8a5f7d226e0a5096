/// Plays a load against a cluster through the public client, open-loop, and records what comes
/// back.
package dev.waypost.fleet.drive;
