package io.surety.bench.feed;

import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.workload.Parcel;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Counts of verdicts, and how long they took. Thread-safe. */
public final class Tally implements Feeder.Listener {
    private final long latenessMs;
    private final Map<Verdict, Long> refused = new EnumMap<>(Verdict.class);
    private final Histogram delaysMs = new Histogram(3);
    private final Map<Long, Long> savedAtMs = new TreeMap<>();
    private long saved;
    private long refusedOnTime;
    private long refusedOfferedOnTime;

    public Tally(long latenessMs) {
        this.latenessMs = latenessMs;
    }

    @Override
    public synchronized void answered(Parcel parcel, Verdicts verdicts, long offerDelayMs, long delayMs) {
        long refusedRows = 0;
        for (Verdicts.Run run : verdicts.runs()) {
            if (run.verdict().refused()) {
                long rows = run.last() + 1L - run.first();
                refused.merge(run.verdict(), rows, Long::sum);
                refusedRows += rows;
            }
        }
        if (!parcel.resend()) {
            // A first send's duplicate was saved by an attempt whose reply was lost.
            saved += verdicts.rows() - refusedRows;
            long lastOnTimeMs = parcel.second() * 1000 + latenessMs;
            boolean onTime = parcel.dueMs() <= lastOnTimeMs;
            refusedOfferedOnTime += parcel.dueMs() + offerDelayMs <= lastOnTimeMs ? refusedRows : 0;
            refusedOnTime += onTime ? refusedRows : 0;
            if (onTime) {
                savedAtMs.put(parcel.second(), System.currentTimeMillis());
            }
        }
        delaysMs.recordValue(Math.max(0, delayMs));
    }

    public synchronized long saved() {
        return saved;
    }

    public synchronized Map<Verdict, Long> refused() {
        return new EnumMap<>(refused);
    }

    public synchronized long refusedInAll() {
        return refused.values().stream().reduce(0L, Long::sum);
    }

    /** Readings that were refused though first due a second or more before their close. */
    public synchronized long refusedOnTime() {
        return refusedOnTime;
    }

    /** Those of them that were also offered by then. The others may be the sender's own fault. */
    public synchronized long refusedOfferedOnTime() {
        return refusedOfferedOnTime;
    }

    /** By second, when the last verdict came for readings that were on time. */
    public synchronized Map<Long, Long> savedAtMs() {
        return new TreeMap<>(savedAtMs);
    }

    /** The delays, one for each parcel, since the last call. */
    public synchronized Histogram takeDelaysMs() {
        Histogram taken = delaysMs.copy();
        delaysMs.reset();
        return taken;
    }

    @Override
    public synchronized String toString() {
        StringBuilder text = new StringBuilder("saved=").append(saved);
        refused.forEach((verdict, rows) ->
                text.append(' ').append(verdict.wireName()).append('=').append(rows));
        return text.toString();
    }
}
