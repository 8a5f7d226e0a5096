/// Writes alerts as JSON.
package dev.waypost.formats.alert;
