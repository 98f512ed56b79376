package io.surety.cluster.gateway;

import io.surety.api.StreamsView;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import java.util.List;

/** The streams of a control state, for the node's servers. */
record KnownStreams(Stalls.Moment now, Stalls.Moment beforePause) implements StreamsView {
    @Override
    public long version() {
        return now.state().map().version();
    }

    @Override
    public List<Stream> streams() {
        return now.state().map().streams().stream()
                .map(stream -> new Stream(stream.id(), stream.definition()))
                .toList();
    }

    @Override
    public long clockMs(long streamId) {
        return clockAt(now, streamId);
    }

    @Override
    public long clockBeforePauseMs(long streamId) {
        return clockAt(beforePause, streamId);
    }

    @Override
    public long longerAheadUntilMs(long streamId) {
        return now.state().map().stream(streamId)
                .map(StreamEntry::longerAheadUntilMs)
                .orElse(Long.MIN_VALUE);
    }

    private static long clockAt(Stalls.Moment moment, long streamId) {
        ControlState state = moment.state();
        return state.map().stream(streamId)
                .map(stream -> state.clockMs(stream, moment.clusterTimeMs()))
                .orElse(UNKNOWN_CLOCK);
    }
}
