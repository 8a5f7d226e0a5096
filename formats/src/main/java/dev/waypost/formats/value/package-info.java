/// Numbers, times and ids, in the ways that they are spelt.
package dev.waypost.formats.value;
