/// Wires the stages together, and takes rows and ticks through them.
package dev.waypost.legacy.frozen.pipeline;
