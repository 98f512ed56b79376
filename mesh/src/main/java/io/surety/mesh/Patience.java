package io.surety.mesh;

/** How long the first replica that is asked may be silent before the next is, and how long each later one may. */
public record Patience(long firstMs, long laterMs) {}
