/// The visits that the noise-free paths made, and the scoring of alerts against them.
package dev.waypost.fleet.truth;
