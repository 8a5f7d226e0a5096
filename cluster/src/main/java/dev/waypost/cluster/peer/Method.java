package dev.waypost.cluster.peer;

/// A call whose request and reply travel as [Json].
public record Method<Q, R>(String name, Class<Q> requestType, Class<R> replyType) {}
