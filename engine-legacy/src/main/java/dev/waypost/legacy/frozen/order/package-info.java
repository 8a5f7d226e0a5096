/// Puts each device's positions in order, and recovers visits from those that come too late.
package dev.waypost.legacy.frozen.order;
