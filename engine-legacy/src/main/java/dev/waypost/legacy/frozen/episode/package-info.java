/// Opens and closes episodes, each with its alert.
package dev.waypost.legacy.frozen.episode;
