/// Unpacks gzip and KMZ, within limits.
package dev.waypost.formats.archive;
