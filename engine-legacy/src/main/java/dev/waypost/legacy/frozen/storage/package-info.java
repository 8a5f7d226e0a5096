/// How state is written, read and kept off the heap.
package dev.waypost.legacy.frozen.storage;
