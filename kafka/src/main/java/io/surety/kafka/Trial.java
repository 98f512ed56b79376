package io.surety.kafka;

import io.surety.server.text.TextReader;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Puts other values in place of one of a record's, to see whether a column depends on it. */
final class Trial {
    /** Large at every width that it may be cast to, so that no scaling hides it. */
    private static final long LARGE = 0x7171_7171_7171_7171L;

    /** For a transform that fails on a large one. */
    private static final long MODEST = 0x71_7171;

    private final SinkRecord record;
    private final Rerun rerun;

    /** Each takes as long as the whole record. */
    private int trialsLeft = 8;

    Trial(SinkRecord record, Rerun rerun) {
        this.record = record;
        this.rerun = rerun;
    }

    /** Whether all that the transforms then make passes the check. */
    boolean leaves(OwnJson own, OwnJson.Value suspect, Predicate<OwnJson> unchanged) {
        return trialsLeft-- > 0
                && othersFor(suspect, LARGE, -LARGE)
                        .map(other -> resultOf(own.replacing(suspect, other), value -> value))
                        .allMatch(result -> result != null && unchanged.test(result));
    }

    /** Whether one of the columns is shown to follow the suspect. One that differs at each run, as a time may, is not. */
    boolean moves(OwnJson own, OwnJson.Value suspect, List<String> columns, Origins origins) {
        byte[] bytes = Originals.valueOf(record);
        if (bytes == null || columns.isEmpty() || trialsLeft-- <= 0) {
            return false;
        }
        List<String> changed = othersFor(suspect, LARGE, -LARGE, MODEST)
                .flatMap(other -> Stream.ofNullable(resultOf(own.replacing(suspect, other), value -> value)))
                .flatMap(result -> columns.stream().filter(column -> !origins.hasSame(column, result)))
                .toList();
        // Last, so that a clock which ticked during the trials shows here too.
        OwnJson control = changed.isEmpty() ? null : resultOf(bytes, value -> value);
        return control != null && changed.stream().anyMatch(column -> origins.hasSame(column, control));
    }

    private static Stream<Object> othersFor(OwnJson.Value suspect, Object... numbers) {
        return switch (suspect.made()) {
            case null -> Stream.of("1");
            case Number _ -> Stream.of(numbers);
            default -> Stream.of(true);
        };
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
