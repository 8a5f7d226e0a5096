/// Questions about devices, positions and visits, put to the shards that hold the answers.
package dev.waypost.cluster.query;
