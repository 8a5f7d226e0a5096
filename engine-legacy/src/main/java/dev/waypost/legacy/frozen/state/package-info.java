/// What an engine knows of its devices and operators, which every stage works on.
package dev.waypost.legacy.frozen.state;
