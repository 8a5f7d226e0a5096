/// Splits CSV, JSON and XML into values, and matches the names of columns to fields.
package dev.waypost.formats.text;
