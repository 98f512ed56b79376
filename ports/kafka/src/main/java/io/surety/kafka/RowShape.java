package io.surety.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import org.apache.kafka.connect.errors.ConnectException;
import tools.jackson.databind.JsonNode;

/** Writes a task's rows and keys as JSON objects. Names and cells are JSON text. */
final class RowShape {
    private final List<String> names;
    private final List<String> fields = new ArrayList<>();
    private final List<Integer> keyColumns;
    private final List<String> keyNames;

    RowShape(List<String> names, List<Integer> keyColumns) {
        this.names = names;
        this.keyColumns = keyColumns;
        for (String name : names) {
            // A JSON parser would keep only one of two fields with the same name.
            String field = name;
            for (int number = 2; fields.contains(field) || (number > 2 && names.contains(field)); number++) {
                field = name.substring(0, name.length() - 1) + "_" + number + '"';
            }
            fields.add(field);
        }
        // Only names that repeat within the key are changed there, so that a topic's keys outlast an upgrade.
        boolean distinct = keyAmong(names).stream().distinct().count() == keyColumns.size();
        this.keyNames = keyAmong(distinct ? names : fields);
    }

    /** From a node's description of a task. */
    static RowShape of(JsonNode shape, String task) {
        List<Integer> keyColumns = new ArrayList<>();
        for (JsonNode part : shape.path("key")) {
            if (!part.hasNonNull("column")) {
                throw new ConnectException("records by row need a task that selects its whole key, and " + task
                        + " does not select " + part.path("name").asString());
            }
            keyColumns.add(part.path("column").asInt());
        }
        return new RowShape(
                shape.path("columns").valueStream().map(JsonNode::toString).toList(), keyColumns);
    }

    void requireColumns(List<String> ofResult) {
        if (!names.equals(ofResult)) {
            throw new ConnectException("the task was replaced as the connector started; restart the connector");
        }
    }

    String row(List<String> cells) {
        return object(fields, cells);
    }

    String key(List<String> keyCells) {
        return object(keyNames, keyCells);
    }

    String keyOfRow(List<String> cells) {
        return key(keyAmong(cells));
    }

    String keyOfNulls() {
        return key(Collections.nCopies(keyNames.size(), "null"));
    }

    private List<String> keyAmong(List<String> cells) {
        return keyColumns.stream().map(cells::get).toList();
    }

    private static String object(List<String> names, List<String> cells) {
        StringJoiner object = new StringJoiner(",", "{", "}");
        for (int column = 0; column < names.size(); column++) {
            object.add(names.get(column) + ":" + cells.get(column));
        }
        return object.toString();
    }
}
