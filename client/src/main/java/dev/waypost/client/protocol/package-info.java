/// The binary protocol's messages and their encoding, shared by client and server.
package dev.waypost.client.protocol;
