package io.surety.server.request;

import io.surety.api.StreamsView;
import io.surety.query.manifest.StreamDefinition;

/**
 * How a waiting sender is keeping up with its stream's clock. It is behind once its readings have used up half of the
 * lateness.
 *
 * @param readingsMs the time of the readings that wait
 * @param slackMs how much longer they may wait before it is behind
 */
public record Standing(long readingsMs, long slackMs) {
    public static final Standing NEVER_BEHIND = new Standing(0, Integer.MAX_VALUE);

    public static Standing of(StreamsView view, StreamsView.Stream stream, long readingsMs) {
        StreamDefinition definition = stream.definition();
        long clockMs = view.clockMs(stream.id());
        // A stream that waits for its backlog loses nothing when all its senders fall behind together.
        if (!definition.wallClock() || definition.outage() != null || clockMs == StreamsView.UNKNOWN_CLOCK) {
            return NEVER_BEHIND;
        }
        // A sender gains nothing by a clock that is ahead.
        long timeMs = Math.min(readingsMs, clockMs);
        long halfMs = definition.schema().latenessMs() / 2;
        return new Standing(timeMs, timeMs < clockMs - halfMs ? 0 : timeMs + halfMs - clockMs);
    }
}
