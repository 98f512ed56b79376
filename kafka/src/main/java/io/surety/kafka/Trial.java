package io.surety.kafka;

import io.surety.server.text.TextReader;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Puts other values in place of one of a record's, to see whether a column depends on it. */
final class Trial {
    /** Large at every width that it may be cast to, so that no scaling hides it. */
    private static final long LARGE = 0x7171_7171_7171_7171L;

    private final SinkRecord record;
    private final Rerun rerun;

    /** Each takes as long as the whole record. */
    private int trialsLeft = 8;

    Trial(SinkRecord record, Rerun rerun) {
        this.record = record;
        this.rerun = rerun;
    }

    /** Whether all that the transforms then make passes the check. They may have side effects, so it is a last resort. */
    boolean leaves(OwnJson own, OwnJson.Value suspect, Predicate<OwnJson> unchanged) {
        List<Object> others = switch (suspect.made()) {
            case null -> List.of("1");
            case Number _ -> List.of(LARGE, -LARGE);
            default -> List.of(true);
        };
        return trialsLeft-- > 0
                && others.stream()
                        .map(other -> resultOf(own.replacing(suspect, other)))
                        .allMatch(result -> result != null && unchanged.test(result));
    }

    /** Null if the transforms drop the record with that value, or fail on it. */
    @Nullable
    OwnJson resultOf(byte[] value) {
        try {
            SinkRecord made = rerun.with(record, value);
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
