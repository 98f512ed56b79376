package io.surety.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * Where the source resumes.
 *
 * @param from the first window_end to write, or null for the newest
 * @param taskId of the task that it counts in
 * @param base see {@link Layout#base}. Its digest is empty if that is not known.
 */
record SourceOffset(@Nullable Long from, @Nullable String taskId, Layout.@Nullable Base base) {
    private static final String BASE_DIGEST = "base_digest";
    private static final String TOPIC = "topic";
    private static final String KEYS = "keys";
    private static final String HAS_ALL_KEYS = "has_all_keys";
    private static final String SPREAD_KEYS = "spread_keys";
    private static final String LATER_BASE = "later_base";
    private static final String LATER_DIGEST = "later_digest";
    private static final String LATER_KEYS = "later_keys";

    static SourceOffset of(OffsetStorageReader offsets, Settings settings) {
        Map<String, Object> stored = offsets.offset(Map.of(SuretySourceTask.TASK, settings.task()));
        if (stored == null) {
            return new SourceOffset(settings.from(), null, null);
        }
        long from = ((Number) Objects.requireNonNull(stored.get(SuretySourceTask.FROM))).longValue();
        String taskId = stored.get(SuretySourceTask.TASK_ID) instanceof String id ? id : null;
        if (!settings.byRow() || !(stored.get(SuretySourceTask.BASE) instanceof Number base)) {
            return new SourceOffset(from, taskId, null);
        } else if (!stored.getOrDefault(TOPIC, settings.topic()).equals(settings.topic())) {
            // A new topic has none of the base's rows.
            return new SourceOffset(base.longValue(), taskId, null);
        }
        return new SourceOffset(
                from,
                taskId,
                new Layout.Base(
                        base.longValue(),
                        stored.getOrDefault(BASE_DIGEST, "").toString(),
                        stored.getOrDefault(KEYS, TopicKeys.NONE).toString(),
                        stored.getOrDefault(HAS_ALL_KEYS, false).equals(true),
                        SpreadKeys.read(offsets, settings.task(), stored.get(SPREAD_KEYS)),
                        laterBaseIn(stored, SpreadKeys.read(offsets, settings.task(), stored.get(LATER_KEYS)))));
    }

    private static Layout.@Nullable Base laterBaseIn(Map<String, Object> stored, String keys) {
        return !keys.isEmpty() && stored.get(LATER_BASE) instanceof Number windowEnd
                ? new Layout.Base(windowEnd.longValue(), String.valueOf(stored.get(LATER_DIGEST)), keys, false)
                : null;
    }

    Map<String, Object> toMap(String topic) {
        Map<String, Object> fields = new HashMap<>(Map.of(
                SuretySourceTask.FROM,
                Objects.requireNonNull(from),
                SuretySourceTask.TASK_ID,
                Objects.requireNonNull(taskId)));
        if (base != null) {
            fields.put(SuretySourceTask.BASE, base.windowEnd());
            fields.put(BASE_DIGEST, base.digest());
            fields.put(TOPIC, topic);
            fields.put(KEYS, base.keys());
            fields.put(HAS_ALL_KEYS, base.hasAllKeys());
            if (!base.spreadKeys().isEmpty()) {
                fields.put(SPREAD_KEYS, SpreadKeys.digestOf(base.spreadKeys()));
            }
            Layout.Base later = base.later();
            if (later != null) {
                fields.put(LATER_BASE, later.windowEnd());
                fields.put(LATER_DIGEST, later.digest());
                fields.put(LATER_KEYS, SpreadKeys.digestOf(later.keys()));
            }
        }
        return fields;
    }
}
