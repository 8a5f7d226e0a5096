/// Opens and closes episodes, each with its alert.
package dev.waypost.engine.episode;
