package io.surety.simulation.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one read of the stream's past gave.
 *
 * @param home null for all
 * @param whole whether it ended without an error
 */
public record ReadBack(long fromMs, long untilMs, @Nullable Long home, List<String> lines, boolean whole) {}
