/// Arithmetic with no branch on many positions at once, for processors with vector instructions. A
/// [dev.waypost.engine.lane.Formula] is written once in Java, and becomes a
/// [dev.waypost.engine.lane.Kernel] that fills in a [dev.waypost.engine.lane.Frame].
package dev.waypost.engine.lane;
