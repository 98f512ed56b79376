package io.surety.api;

import io.surety.protocol.Sighting;
import io.surety.query.manifest.StreamDefinition;
import java.util.List;

/** What a node knew of its streams at one moment. It never changes, and may have been out of date even then. */
public interface StreamsView {
    long UNKNOWN_CLOCK = Long.MIN_VALUE;

    /** That of a node with no cluster. */
    StreamsView NONE = new StreamsView() {
        @Override
        public long version() {
            return -1;
        }

        @Override
        public List<Stream> streams() {
            return List.of();
        }

        @Override
        public long clockMs(long streamId) {
            return UNKNOWN_CLOCK;
        }

        @Override
        public long clockBeforePauseMs(long streamId) {
            return UNKNOWN_CLOCK;
        }
    };

    /** Its id is never reused, even by a later stream of the same name. */
    record Stream(long id, StreamDefinition definition) {
        public String name() {
            return definition.name();
        }
    }

    /** Views with the same version have the same streams and partitions. */
    long version();

    List<Stream> streams();

    /** A stream's clock, or {@link #UNKNOWN_CLOCK}. */
    long clockMs(long streamId);

    /** The same for a sender to carry. */
    default Sighting sighting(long streamId) {
        return new Sighting(clockMs(streamId), 0);
    }

    /** Whether a stream exists and has a manual clock. */
    default boolean hasManualClock(long streamId) {
        return streams().stream()
                .anyMatch(stream ->
                        stream.id() == streamId && !stream.definition().wallClock());
    }

    /** The clock from before any pause of the node, during which a request may have waited to be read. */
    long clockBeforePauseMs(long streamId);

    /** The cluster's time, or {@link #UNKNOWN_CLOCK}. */
    default long clusterTimeMs() {
        return UNKNOWN_CLOCK;
    }

    /** The same from before any pause of the node. */
    default long clusterTimeBeforePauseMs() {
        return UNKNOWN_CLOCK;
    }
}
