package io.surety.ingest.leader;

import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Timing;
import io.surety.ingest.machine.RowChecks;
import io.surety.protocol.Column;
import io.surety.protocol.FutureDetails;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.storage.block.HashKeyTable;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;

/** The words of a partition's refusals. Each is true of every row of its run, since runs get split among requests. */
final class Details {
    static final String OUTRANKED =
            "a record with a higher offset has already deleted or replaced this key, at no later time";

    private static final long DAY_MS = 86_400_000;
    private static final List<String> UNITS = List.of("ns", "us", "ms", "s");

    final Timing timing;
    final String conflict;
    final String forgotten;
    final String wrongPartition;
    final String tooManyKeys;
    private final StreamSchema schema;
    private final RowChecks checks;
    private long lastLatenessMs = -1;
    private String lastLate = "";
    private long lastDay = Long.MIN_VALUE;
    private String lastBeforeStart = "";

    Details(PartitionSpec spec, Timing timing, List<Column> nullable) {
        this.timing = timing;
        schema = timing.applyTo(spec.schema().withCoded(nullable));
        checks = new RowChecks(schema);
        String key = nameOf(schema.keyColumns().getFirst());
        conflict = "a reading with this " + (schema.sequenceColumn() < 0 ? "key and time" : "key, time and sequence")
                + " is already saved with other values";
        forgotten = "its second closed longer ago than the stream remembers (" + duration(schema.rememberMs()) + "), "
                + Verdicts.MAY_HAVE_COUNTED;
        wrongPartition = key + ": the key does not belong to partition " + spec.partition();
        tooManyKeys = key + ": the key is new, and its partition already has " + HashKeyTable.MAX_KEYS + " keys in use";
    }

    /** @param latenessMs the second's own, which a change of the stream's may not have reached */
    String late(long latenessMs) {
        if (latenessMs != lastLatenessMs) {
            lastLatenessMs = latenessMs;
            lastLate = "its second has closed; the stream's lateness is " + duration(latenessMs)
                    + (latenessMs == schema.latenessMs()
                            ? ""
                            : " for that second, and " + duration(schema.latenessMs()) + " only from a later one")
                    + (timing.outage() == null
                            ? ""
                            : ", or up to " + duration(timing.outage().latenessMs()) + " for a second that is held");
        }
        return lastLate;
    }

    String badValue(ReadingBatch batch, int row) {
        return Objects.requireNonNull(checks.problem(batch, row));
    }

    /** It shows the day alone, so that many rows share it. A time in the wrong unit is decades out. */
    String beforeStart(long timeMs) {
        long day = Math.floorDiv(timeMs, DAY_MS);
        if (day != lastDay) {
            String unit = UNITS.get((int) Math.round(Math.log10((double) schema.timeUnitNanos())) / 3);
            lastDay = day;
            lastBeforeStart = nameOf(schema.timeColumn()) + ": " + LocalDate.ofEpochDay(day)
                    + " is over a year before the stream began; the stream's time_unit is " + unit;
        }
        return lastBeforeStart;
    }

    String overRate(long limit) {
        return "its second would hold more than the stream's max_rate of " + limit + " readings";
    }

    FutureDetails future(long clockMs) {
        return new FutureDetails(
                schema,
                "more than " + duration(schema.aheadMs()) + " past the stream's clock, which shows "
                        + Instant.ofEpochMilli(clockMs));
    }

    private String nameOf(int column) {
        return schema.columns().get(column).name();
    }

    private static String duration(long ms) {
        if (ms % 1000 != 0) {
            return ms + "ms";
        }
        return ms == 0 || ms % 60_000 != 0 ? ms / 1000 + "s" : ms / 60_000 + "m";
    }
}
