/// What nodes cannot know, and leave to an administrator's word.
package dev.waypost.cluster.doubt;
