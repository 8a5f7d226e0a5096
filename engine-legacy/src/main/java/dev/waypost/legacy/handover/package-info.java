/// Copies the state of the frozen engine into the current one. In these files a short name is the
/// current engine's, and `from` is frozen.
package dev.waypost.legacy.handover;
