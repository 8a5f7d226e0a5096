/// Positions, their places in a device's sequence, and the collections that hold them.
package dev.waypost.legacy.frozen.sequence;
