package io.surety.protocol.wire;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.HoldUp;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.Taught;
import java.util.List;

/** What a {@link Frame} carries. Each request gets one reply, in any order. */
public sealed interface Message {
    /** Asks for a {@link Pong}. */
    record Ping() implements Message {}

    /** Shows that the node is running and hears the sender. Also sent unasked while a long frame arrives. */
    record Pong() implements Message {}

    /** A sender's first message to a node that wants tokens. The reply is a {@link Pong}, whatever the token. */
    record Hello(String token) implements Message {
        @Override
        public String toString() {
            return "Hello";
        }
    }

    /**
     * Asks for a {@link Route}.
     *
     * @param latestClock whether the reply must show every move of a manual clock that has been answered
     */
    record FindRoute(String stream, boolean latestClock) implements Message {}

    /** Where a stream's partitions are, and what its clock shows. */
    record Route(StreamRoute route, Sighting clock) implements Message {}

    /**
     * Asks a node to save one partition's encoded batch. The reply is {@link Judged}.
     *
     * @param whole whether the sender had every row before it asked for the sighting, with {@code latestClock}
     * @param learnsIds whether the reply should have the ids of its keys, which later batches may use in their place
     * @param holdUp the id of the {@link HoldUp} that it belongs to, if it is held up
     */
    record Ingest(
            long streamId, int partition, byte[] batch, Sighting since, boolean whole, boolean learnsIds, long holdUp)
            implements Message {
        public Ingest(long streamId, int partition, byte[] batch, Sighting since, boolean whole) {
            this(streamId, partition, batch, since, whole, false, HoldUp.UNTOLD.id());
        }
    }

    /** Says that the sender is held up with a partition's readings of these slides. The reply is a {@link Pong}. */
    record Waiting(long streamId, int partition, List<Long> slides, HoldUp holdUp) implements Message {
        /** Any number that the stream does not have means the same. */
        public static final int EVERY_PARTITION = Integer.MAX_VALUE;
    }

    /** The verdicts of an {@link Ingest}, and ids as in {@link Taught}. */
    record Judged(Verdicts verdicts, int[] ids) implements Message {
        public Judged(Verdicts verdicts) {
            this(verdicts, Taught.NO_IDS);
        }
    }

    /** The reply to any request that failed. */
    record Failure(ErrorCode code, String detail) implements Message {
        public SuretyException toException() {
            return new SuretyException(code, detail);
        }
    }
}
