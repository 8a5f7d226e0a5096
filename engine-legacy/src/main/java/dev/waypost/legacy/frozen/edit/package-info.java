/// What a change to a zone means for a device.
package dev.waypost.legacy.frozen.edit;
