package io.surety.api;

import org.jspecify.annotations.Nullable;

/**
 * The answer to a sender that declares its progress.
 *
 * @param through the most that it is known to have declared; null if it is not enrolled, since its stamp was not this one
 * @param stamp for its next call, which then cannot enrol it after a dismissal; 0 where none was asked for, or is given
 */
public record Declaration(@Nullable Long through, long stamp) {}
