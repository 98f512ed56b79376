package io.surety.kafka;

import io.surety.server.text.TextReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Puts other values in place of some of a record's, to see whether a column depends on them. */
final class Trial {
    /** Large at every width that it may be cast to, so that no scaling hides it. */
    private static final long LARGE = 0x7171_7171_7171_7171L;

    /** For a transform that fails on a large one. */
    private static final long MODEST = 0x71_7171;

    /** The bits that a number stays large without. */
    private static final long LESSER_BITS = 0x3F3F_3F3F_3F3F_3F3FL;

    /** Each run takes as long as the whole record. */
    private static final int MAX_PARTS = 8;

    enum Finding {
        HARMLESS,
        MOVES_A_COLUMN,
        /** The converter or a transform failed, or dropped the record. */
        UNKNOWN
    }

    private final SinkRecord record;
    private final Rerun rerun;

    Trial(SinkRecord record, Rerun rerun) {
        this.record = record;
        this.rerun = rerun;
    }

    /** Each alone, or in a few parts if they are many. Then all at once, since a product of two zeros follows neither. */
    static List<List<OwnJson.Value>> groupsOf(List<OwnJson.Value> suspects) {
        List<List<OwnJson.Value>> groups = new ArrayList<>();
        suspects.stream()
                .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(suspects.size(), MAX_PARTS))))
                .forEach(groups::add);
        if (groups.size() > 1) {
            groups.add(suspects);
        }
        return groups;
    }

    /** Whether every run shows that the column stays as it is. */
    boolean leaves(OwnJson own, List<OwnJson.Value> group, String column, Origins origins) {
        return variants(own, group, LARGE, -LARGE)
                .map(variant -> resultOf(variant, value -> value))
                .allMatch(result -> result != null && origins.hasSame(column, result));
    }

    /** A column that differs at each run, as a time may, does not count as moved. */
    Finding effectOf(OwnJson own, List<OwnJson.Value> group, List<String> columns, Origins origins) {
        byte[] bytes = Originals.valueOf(record);
        if (bytes == null || columns.isEmpty() || !rerun.isPossible()) {
            return Finding.HARMLESS;
        }
        List<OwnJson> results = variants(own, group, LARGE, -LARGE, MODEST)
                .flatMap(variant -> Stream.ofNullable(resultOf(variant, value -> value)))
                .toList();
        List<String> changed = columns.stream()
                .filter(column -> results.stream().anyMatch(result -> !origins.hasSame(column, result)))
                .toList();
        if (changed.isEmpty()) {
            return results.isEmpty() ? Finding.UNKNOWN : Finding.HARMLESS;
        }
        // Last, so that a clock which ticked during the trials shows here too.
        OwnJson control = resultOf(bytes, value -> value);
        if (control == null) {
            return Finding.UNKNOWN;
        }
        return changed.stream().anyMatch(column -> origins.hasSame(column, control))
                ? Finding.MOVES_A_COLUMN
                : Finding.HARMLESS;
    }

    private static Stream<byte[]> variants(OwnJson own, List<OwnJson.Value> group, Long... numbers) {
        return Stream.of(numbers)
                .map(number -> othersFor(group, number))
                .distinct()
                .map(own::replacing);
    }

    /** The numbers are of one size but far apart, so that a difference of two moves too. */
    private static Map<OwnJson.Value, Object> othersFor(List<OwnJson.Value> group, long number) {
        long free = LESSER_BITS & (Long.highestOneBit(Math.abs(number)) - 1);
        Map<OwnJson.Value, Object> others = new HashMap<>();
        for (OwnJson.Value suspect : group) {
            others.putIfAbsent(
                    suspect,
                    switch (suspect.made()) {
                        case null -> "1";
                        case Number _ -> number ^ ((others.size() * 0x9E37_79B9_7F4A_7C15L) & free);
                        default -> true;
                    });
        }
        return others;
    }

    /** Null if the transforms drop the record with that value, or fail on it. */
    @Nullable
    OwnJson resultOf(byte[] value, Function<SchemaAndValue, @Nullable SchemaAndValue> edit) {
        try {
            SinkRecord made = rerun.with(record, value, edit);
            if (made == null || made.value() == null) {
                return null;
            }
            RecordText text = RecordText.of(
                    made.value(), made.valueSchema(), TextReader.Format.NDJSON, new Defaults(record, Stages.TRUSTED));
            return OwnJson.of(text.bytes(), Parsing.PLAIN);
        } catch (ReflectiveOperationException | RuntimeException _) {
            return null;
        }
    }
}
