package io.surety.query.manifest;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the MQTT messages of some topics become a stream's rows. Columns are named as the stream declares them.
 *
 * @param topic a topic filter, in which a level may also be a column's name in braces
 * @param json by column, a JSON pointer to its value, or {@link #EACH}
 * @param csv the column of each field of a payload with no header, or {@link #NO_COLUMN}; empty if payloads are JSON
 * @param set by column, its constant value
 * @param when JSON pointers to values without which there is no reading
 * @param arrivalTime whether the time column is the stream's clock when the message arrives
 */
public record TopicMapping(
        String topic,
        Map<String, String> json,
        List<String> csv,
        Map<String, String> set,
        List<String> when,
        boolean arrivalTime) {
    /** At the end of a pointer's step, it stands for each index, or each rest of a name. Alone, it is that text. */
    public static final String EACH = "*";

    public static final String NO_COLUMN = "_";

    public List<String> levels() {
        return List.of(topic.split("/", -1));
    }

    /** The column that a level of the filter fills, if any. */
    public static @Nullable String columnOf(String level) {
        return level.length() > 2 && level.startsWith("{") && level.endsWith("}")
                ? level.substring(1, level.length() - 1)
                : null;
    }
}
