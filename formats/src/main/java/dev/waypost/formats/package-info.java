/// Files and messages as people and programs write them. `position` and `zone` read and write
/// those, on top of `text`, `value` and `archive`, which know of neither.
package dev.waypost.formats;
