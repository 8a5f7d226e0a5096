/// The Java client: start at [dev.waypost.client.WaypostClient].
package dev.waypost.client;
