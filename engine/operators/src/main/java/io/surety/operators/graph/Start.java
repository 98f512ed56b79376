package io.surety.operators.graph;

import io.surety.protocol.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * Where an operator begins.
 *
 * @param first its part has no output up to this slide
 * @param position output is wanted for the slides past this one, which is no less
 * @param keys those of its part
 * @param checkpoint one that an earlier operator of this part gave, at any position
 */
public record Start(long first, long position, HashRange keys, byte @Nullable [] checkpoint, Grant grant) {}
