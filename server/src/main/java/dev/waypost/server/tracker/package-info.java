/// The HTTP endpoints to which phone apps and Traccar send their positions.
package dev.waypost.server.tracker;
