package io.surety.cluster.gateway;

import io.surety.api.StreamsView;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import io.surety.protocol.Sighting;
import java.util.List;
import java.util.stream.Stream;

/** The streams of a control state, for the node's servers. */
record KnownStreams(Stalls.Moment now, Stalls.Moment beforePause, Stalls.Moment earliestArrival)
        implements StreamsView {
    @Override
    public long version() {
        return now.state().map().version();
    }

    @Override
    public List<Stream> streams() {
        return now.state().map().streams().stream()
                .filter(stream -> !stream.derived())
                .map(stream -> new Stream(stream.id(), stream.definition()))
                .toList();
    }

    @Override
    public long clockMs(long streamId) {
        return clockAt(now, streamId);
    }

    @Override
    public Sighting sighting(long streamId) {
        return new Sighting(
                clockMs(streamId),
                now.state().map().stream(streamId).map(StreamEntry::adopted).orElse(0));
    }

    @Override
    public long clockBeforePauseMs(long streamId) {
        return clockAt(beforePause, streamId);
    }

    @Override
    public long clusterTimeMs() {
        return now.clusterTimeMs();
    }

    @Override
    public long clusterTimeBeforePauseMs() {
        return beforePause.clusterTimeMs();
    }

    private static long clockAt(Stalls.Moment moment, long streamId) {
        ControlState state = moment.state();
        return state.map().stream(streamId)
                .map(stream -> state.clockMs(stream, moment.clusterTimeMs()))
                .orElse(UNKNOWN_CLOCK);
    }
}
