package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.replica.Partition;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import org.junit.jupiter.api.Test;

/** The catalog says that a partition was split, and its only log ends before the fence. */
class LostFenceTest {
    private final TestStream stream = new TestStream(1, PLUGS, 1);
    private final Partition parent = stream.partitions.getFirst();
    private final long now = StreamSchema.slideOf(stream.clockMs());

    @Test
    void itsFirstBatchSavesNothingOfItsChildrens() {
        stream.fence = now + 1;

        Receipt receipt =
                stream.host.await(parent.ingest(readingsIn(now + 1, now + 2).encode()));

        assertThat(receipt.elsewhere()).containsExactly(1);
        assertThat(stream.readingsIn(now + 1)).isEqualTo(1);
        assertThat(stream.readingsIn(now + 2)).isZero();
    }

    /** The end of its log was never committed, and the leader that set the fence had not seen it. */
    @Test
    void aReadingPastTheFenceDoesNotMoveIt() {
        stream.send(readingsIn(now + 5));
        stream.fence = now + 1;

        stream.advance(60_000);

        assertThat(parent.ownsThrough()).isEqualTo(now + 1);
        assertThat(parent.closedThrough()).isEqualTo(now + 1);
        Replay.check(stream, 0);
    }

    @Test
    void oneThatHasClosedPastItStopsWhereItIs() {
        stream.advance(60_000);
        long closed = parent.closedThrough();
        stream.fence = now + 1;

        stream.advance(60_000);

        assertThat(parent.ownsThrough()).isEqualTo(closed);
        assertThat(parent.closedThrough()).isEqualTo(closed);
    }

    private static ReadingBatch readingsIn(long... slides) {
        long[][] rows = new long[slides.length][];
        for (int row = 0; row < slides.length; row++) {
            rows[row] = new long[] {slides[row] * 1000 - 1, 1, 1, 1};
        }
        return TestStream.plugs(rows);
    }
}
