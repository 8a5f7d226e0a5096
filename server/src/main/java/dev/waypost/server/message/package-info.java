/// Turns the messages of trackers and queues into rows, whichever way they came in, and accounts
/// for those that cannot be read.
package dev.waypost.server.message;
