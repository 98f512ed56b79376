package io.surety.bench.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.reference.FleetWindow;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.workload.Parcel;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class FeederTest {
    private static final long START = 1_000_000;
    private static final int SECONDS = 200;

    /** Judges on other threads, so that batches overtake each other and the clock. */
    private static final class ModelSink implements Sink {
        final StreamModel model = new StreamModel(PlugStream.SCHEMA.latenessMs());
        volatile long clockMs;
        volatile boolean broken;

        @Override
        public StreamSchema schema() {
            return PlugStream.SCHEMA;
        }

        @Override
        public CompletableFuture<Verdicts> send(ReadingBatch batch) {
            List<Reading> readings = IntStream.range(0, batch.size())
                    .mapToObj(row -> Reading.of(
                            batch.longs(PlugStream.HOME)[row],
                            batch.longs(PlugStream.PLUG)[row],
                            batch.longs(PlugStream.TIME)[row],
                            batch.longs(PlugStream.LOAD)[row]))
                    .toList();
            return CompletableFuture.supplyAsync(() -> judge(readings));
        }

        private synchronized Verdicts judge(List<Reading> readings) {
            if (broken) {
                throw SuretyException.unavailable("no quorum");
            }
            List<Verdicts.Run> runs = new ArrayList<>();
            for (int row = 0; row < readings.size(); row++) {
                Verdict verdict =
                        Verdict.valueOf(model.offer(readings.get(row), clockMs).name());
                if (verdict != Verdict.SAVED) {
                    runs.add(new Verdicts.Run(row, row, verdict, ""));
                }
            }
            return new Verdicts(readings.size(), runs);
        }

        @Override
        public void close() {}
    }

    private final ModelSink sink = new ModelSink();
    private final Tally tally = new Tally(PlugStream.SCHEMA.latenessMs());

    @ParameterizedTest
    @EnumSource(names = {"MOVING", "CHURN", "OUTAGE", "MESSY", "WILD", "UNEVEN"})
    void theLedgerKnowsWhatWasSavedAndNothingOnTimeIsRefused(Profile profile) throws Exception {
        FleetWindow believed = new FleetWindow(feed(profile), 1);

        for (long end = START + 1; end <= START + SECONDS; end++) {
            believed.moveTo(end);
            assertThat(believed.count()).isEqualTo(sink.model.window(end, 1).count());
            assertThat(believed.median()).isEqualTo(sink.model.window(end, 1).median());
        }
        assertThat(tally.saved())
                .isEqualTo(sink.model.window(START + SECONDS, SECONDS).count());
        assertThat(tally.refusedOnTime()).isZero();
        assertThat(tally.refused().keySet()).isSubsetOf(Verdict.LATE);
        assertThat(sink.clockMs).isGreaterThanOrEqualTo((START + SECONDS + 5) * 1000);
        if (profile == Profile.OUTAGE) {
            assertThat(tally.refused()).containsKey(Verdict.LATE);
        }
    }

    @Test
    void refusalsAreCountedByWhenTheyWereDueAndByWhenTheyWereOffered() {
        Verdicts late = new Verdicts(10, List.of(new Verdicts.Run(0, 9, Verdict.LATE, "")));
        Parcel parcel = new Parcel(START, 0, 10, START * 1000 + 500, false);
        tally.answered(parcel, late, 4_500, 9_000);
        tally.answered(parcel, late, 4_501, 9_000);

        assertThat(tally.refusedOnTime()).isEqualTo(20);
        assertThat(tally.refusedOfferedOnTime()).isEqualTo(10);
    }

    @Test
    void aSendWithNoVerdictFailsTheFeed() {
        sink.broken = true;
        assertThatIOException().isThrownBy(() -> feed(Profile.MOVING)).withMessageContaining("no quorum");
    }

    private Ledger feed(Profile profile) throws IOException, InterruptedException {
        Trace trace = Trace.of(new TraceSpec(11, profile, 20, 100, START));
        Ledger ledger = new Ledger(trace);
        Schedule schedule = new Schedule(trace, profile.delivery(), 7, START, START + SECONDS);
        try (Feeder feeder = new Feeder(trace, schedule, sink, List.of(ledger, tally))) {
            feeder.start(nowMs -> sink.clockMs = nowMs);
            while (!feeder.finished()) {
                Thread.sleep(5);
            }
        }
        return ledger;
    }
}
