/// Tests recorded evidence against the promises. Shares no logic with the engine or the cell index.
package dev.waypost.fleet.check;
