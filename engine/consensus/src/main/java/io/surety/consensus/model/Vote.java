package io.surety.consensus.model;

import org.jspecify.annotations.Nullable;

/** The latest term that a replica has seen, and whom it voted for in that term. */
public record Vote(int term, @Nullable String candidate) {
    public static final Vote NONE = new Vote(0, null);
}
