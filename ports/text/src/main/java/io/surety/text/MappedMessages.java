package io.surety.text;

import io.surety.protocol.Column;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.TopicMapping;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads messages by one of a stream's mappings. Thread-safe. */
public final class MappedMessages {
    private final TopicMapping mapping;
    private final StreamSchema schema;
    private final List<String> filter;
    private final Map<String, Integer> levelOfColumn = new HashMap<>();
    private final MappedJson json;

    public MappedMessages(TopicMapping mapping, StreamSchema schema) {
        this.mapping = mapping;
        this.schema = schema;
        filter = new ArrayList<>(mapping.levels());
        for (int level = 0; level < filter.size(); level++) {
            String column = TopicMapping.columnOf(filter.get(level));
            if (column != null) {
                levelOfColumn.put(column, level);
                filter.set(level, "+");
            }
        }
        List<@Nullable String> inPayload = new ArrayList<>();
        for (Column column : schema.columns()) {
            boolean supplied = levelOfColumn.containsKey(column.name())
                    || mapping.set().containsKey(column.name())
                    || (mapping.arrivalTime() && inPayload.size() == schema.timeColumn());
            inPayload.add(supplied ? null : column.name());
        }
        json = new MappedJson(this, mapping, inPayload, schema.requiredColumns());
    }

    /** As MQTT matches a filter, so that a first level that starts with $ is matched only by name. */
    public boolean matches(String[] topic) {
        for (int level = 0; level < filter.size(); level++) {
            String wanted = filter.get(level);
            boolean wild = isWild(wanted);
            if (wild && level == 0 && topic[0].startsWith("$")) {
                return false;
            } else if (wanted.equals("#")) {
                return true;
            } else if (level == topic.length || !(wild || wanted.equals(topic[level]))) {
                return false;
            }
        }
        return topic.length == filter.size();
    }

    public boolean namesFirstLevel() {
        return !isWild(filter.getFirst());
    }

    private static boolean isWild(String level) {
        return level.equals("+") || level.equals("#");
    }

    /** The levels of a topic that gives a valid value to each column that the topic fills. */
    public String[] someTopic() {
        return filter.stream().map(_ -> "0").toArray(String[]::new);
    }

    /** Whether the caller must set the time of the rows that are read. */
    public boolean arrivalTime() {
        return mapping.arrivalTime();
    }

    boolean readsCsv() {
        return !mapping.csv().isEmpty();
    }

    MappedJson json() {
        return json;
    }

    /** For rows that were set up with the {@link #options} of another topic. */
    void supply(String[] topic, RowBuilder rows) {
        levelOfColumn.forEach((column, level) -> rows.setConstant(column, topic[level]));
    }

    TextOptions options(String[] topic) {
        Map<String, String> constants = new HashMap<>(mapping.set());
        levelOfColumn.forEach((column, level) -> constants.put(column, topic[level]));
        if (mapping.arrivalTime()) {
            constants.put(schema.columns().get(schema.timeColumn()).name(), Instant.EPOCH.toString());
        }
        return new TextOptions(
                StandardCharsets.UTF_8,
                mapping.csv(),
                null,
                0,
                TextOptions.DecimalMark.UNSTATED,
                null,
                null,
                null,
                constants,
                false,
                false);
    }
}
