/// The messages that were acknowledged though they could not be read, kept for their operator to
/// see.
package dev.waypost.server.malformed;
