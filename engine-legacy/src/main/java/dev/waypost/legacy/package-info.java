/// Finishes the logs of earlier releases by their own rules, and hands their state to the current
/// engine. `LegacyEngine` is the way in.
package dev.waypost.legacy;
