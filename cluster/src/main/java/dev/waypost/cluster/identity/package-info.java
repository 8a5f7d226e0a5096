/// What makes a data folder one particular node, and whether it can be trusted to remember.
package dev.waypost.cluster.identity;
