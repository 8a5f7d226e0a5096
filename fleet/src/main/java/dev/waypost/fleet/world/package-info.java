/// The simulated world: operators, towns and zones, each a pure function of the seed, so that any
/// process can work out any part of it without holding the rest.
package dev.waypost.fleet.world;
