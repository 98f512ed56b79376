package io.surety.mesh;

/** A reply, and the replica that gave it. */
public record Answer<A>(String node, A value) {}
