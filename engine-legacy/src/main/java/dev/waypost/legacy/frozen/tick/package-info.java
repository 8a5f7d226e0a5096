/// What an engine is told at each entry, the numbers in its rules, and what it counts.
package dev.waypost.legacy.frozen.tick;
