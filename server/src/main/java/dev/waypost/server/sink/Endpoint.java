package dev.waypost.server.sink;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/// Where a connection goes. All webhooks that have the same one share its connections.
///
/// @param address has been checked, and is not looked up again
/// @param tlsName what the certificate must name, or null for plain HTTP
record Endpoint(InetSocketAddress address, @Nullable String tlsName) {}
