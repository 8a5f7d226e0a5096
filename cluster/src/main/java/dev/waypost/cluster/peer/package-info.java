/// How nodes name, authenticate and call one another.
package dev.waypost.cluster.peer;
