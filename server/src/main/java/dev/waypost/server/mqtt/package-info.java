/// The MQTT listener, which acknowledges a message only once its rows are saved.
package dev.waypost.server.mqtt;
