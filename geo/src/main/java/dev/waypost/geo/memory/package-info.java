/// Tables and regions outside the heap, for one writer and lock-free readers.
package dev.waypost.geo.memory;
