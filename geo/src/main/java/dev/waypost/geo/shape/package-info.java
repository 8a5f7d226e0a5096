/// The ground that a zone covers: checking and repairing it, its encoding, and the exact tests.
package dev.waypost.geo.shape;
