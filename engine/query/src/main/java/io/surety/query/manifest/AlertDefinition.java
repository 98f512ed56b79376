package io.surety.query.manifest;

import org.jspecify.annotations.Nullable;

/**
 * A task's {@code alert} as a manifest declares it.
 *
 * @param clear null for the opposite of {@code when}
 */
public record AlertDefinition(
        String when, long forMs, @Nullable String clear, long clearForMs, long forgetMs) {}
