/// Puts the rows of a file, and the edits of its zones, in the order in which `replay` judges them.
package dev.waypost.cli.replay;
