/// What happens when time passes and no position comes.
package dev.waypost.legacy.frozen.silence;
