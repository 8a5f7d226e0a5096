/// Makes sense of counters and clocks. `Counters` gives each position its place before it is put in
/// order, and `Timeline` gives it a sane time after.
package dev.waypost.engine.clock;
