/// Decides which positions to believe, and which zones they enter and leave.
package dev.waypost.legacy.frozen.judge;
