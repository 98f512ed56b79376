package io.surety.kafka;

import static io.surety.kafka.Internals.fieldOf;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.HeaderConverter;
import org.jspecify.annotations.Nullable;

/** A connector's converters and transforms, to learn what they would make of a record with another value. */
interface Rerun {
    Rerun NONE = (_, _, _) -> null;
    String FAILURE = "the converter or a transform failed, or dropped the record, when it was run again to check";

    /**
     * Null if they drop it.
     *
     * @param edit comes between the converter and the transforms, and gives null to spare those
     */
    @Nullable
    SinkRecord with(SinkRecord record, byte[] value, Function<SchemaAndValue, @Nullable SchemaAndValue> edit)
            throws ReflectiveOperationException;

    /** If not, the sink has no need of it, or has warned that it does without. */
    default boolean isPossible() {
        return !equals(NONE);
    }

    static Rerun of(SinkTaskContext context) {
        Rerun rerun = Internals.orWarn("the sink cannot check another maker's transform", () -> {
            Converter keys = (Converter) fieldOf(context.errantRecordReporter(), "keyConverter");
            Converter values = (Converter) fieldOf(context.errantRecordReporter(), "valueConverter");
            HeaderConverter headers = (HeaderConverter) fieldOf(context.errantRecordReporter(), "headerConverter");
            Object chain = fieldOf(fieldOf(context, "sinkTask"), "transformationChain");
            List<?> stages = (List<?>) fieldOf(chain, "transformationStages");
            return new Chain(keys, values, headers, stages);
        });
        return Objects.requireNonNullElse(rerun, NONE);
    }
}
