package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedCloseTest {
    private final TestStream stream = new TestStream(1, TestStream.PLUGS, 1);
    private final long slide = StreamSchema.slideOf(stream.clockMs());

    @Test
    void underAManualClockItClosesSecondsThatAreNotDue() {
        assertThat(send(slide, 1)).isEqualTo(Verdict.SAVED);
        logClose();

        assertThat(stream.partitions.getFirst().closedThrough()).isEqualTo(slide);
        assertThat(send(slide, 1)).isEqualTo(Verdict.DUPLICATE);
        assertThat(send(slide, 2)).isEqualTo(Verdict.LATE);
        assertThat(send(slide + 1, 2)).isEqualTo(Verdict.SAVED);
        Replay.check(stream, 0);
    }

    @Test
    void underAWallClockItCutsNoLatenessShort() {
        stream.wall = true;
        logClose();

        assertThat(send(slide, 1)).isEqualTo(Verdict.SAVED);
    }

    private void logClose() {
        List<Command> close = List.of(new Command.Close(slide));
        Entry entry = new Entry(
                Formats.VERSION,
                List.of(),
                stream.wall,
                Room.MOST,
                close,
                stream.clockMs(),
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                List.of());
        var _ = stream.host.await(stream.groups.getFirst().propose(entry.encode(0)));
    }

    private Verdict send(long second, long plug) {
        return stream.send(TestStream.plugs(new long[] {second * 1000 - 1, plug, plug, 1}))
                .of(0);
    }
}
