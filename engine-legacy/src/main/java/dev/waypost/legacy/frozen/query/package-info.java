/// Questions about devices, episodes and edits. They change nothing.
package dev.waypost.legacy.frozen.query;
