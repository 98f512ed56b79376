package io.surety.sql.manifest;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.TopicMapping;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A stream's MQTT mappings in a manifest. */
final class MappingFields {
    private static final int MAX_MAPPINGS = 16;
    private static final int MAX_CHARS = 256;
    private static final int MAX_CSV_FIELDS = 256;
    private static final int MAX_CONDITIONS = 8;
    private static final String ARRIVAL = "arrival";
    private static final Pattern POINTER = Pattern.compile("/[^*]*(\\*(/[^*]*)?)?");
    private static final Pattern PLAIN_LEVEL = Pattern.compile("[^+#{}\\p{Cc}]*");
    private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,18}(\\.[0-9]+)?");
    private static final Pattern SCIENTIFIC =
            Pattern.compile("[-+]?([0-9]+(\\.[0-9]*)?|\\.[0-9]+)([eE][-+]?0*[0-9]{1,2})?");

    private final StreamSchema schema;
    private final List<String> unfilled;

    private MappingFields(StreamSchema schema) {
        this.schema = schema;
        unfilled = new ArrayList<>(names());
    }

    static List<TopicMapping> read(Entry mappings, StreamSchema schema) {
        return items(mappings, MAX_MAPPINGS).stream()
                .map(mapping -> new MappingFields(schema).mapping(mapping))
                .toList();
    }

    static void write(List<TopicMapping> mappings, ArrayNode out) {
        for (TopicMapping mapping : mappings) {
            ObjectNode fields = out.addObject().put("topic", mapping.topic());
            mapping.when().forEach(pointer -> fields.withArrayProperty("when").add(pointer));
            mapping.json()
                    .forEach((column, pointer) ->
                            fields.withObjectProperty("json").put(column, pointer));
            mapping.csv().forEach(column -> fields.withArrayProperty("csv").add(column));
            mapping.set()
                    .forEach((column, value) -> fields.withObjectProperty("set").put(column, value));
            if (mapping.arrivalTime()) {
                fields.put("time", ARRIVAL);
            }
        }
    }

    private TopicMapping mapping(Entry entry) {
        entry.withFields("topic", "when", "json", "csv", "set", "time");
        Entry time = entry.get("time");
        if (time.isPresent()) {
            time.choice(List.of(ARRIVAL));
            fill(time, names().get(schema.timeColumn()));
        }
        TopicMapping mapping = new TopicMapping(
                text(entry.get("topic")),
                pointers(entry.get("json")),
                items(entry.get("csv"), MAX_CSV_FIELDS).stream()
                        .map(field -> field.text().equals(TopicMapping.NO_COLUMN) && !names().contains(field.text())
                                ? TopicMapping.NO_COLUMN
                                : fill(field, field.text()))
                        .toList(),
                constants(entry.get("set")),
                items(entry.get("when"), MAX_CONDITIONS).stream()
                        .map(MappingFields::pointer)
                        .toList(),
                time.isPresent());
        checkTopic(entry.get("topic"), mapping.levels());
        if (entry.get("csv").isPresent()) {
            checkCsv(entry, mapping);
        } else if (mapping.json().containsValue(TopicMapping.EACH)
                && Stream.concat(mapping.json().values().stream(), mapping.when().stream())
                        .noneMatch(pointer -> pointer.indexOf(TopicMapping.EACH) > 0)) {
            throw entry.get("json").error("* alone is the index of a pointer's *, and no pointer has one");
        }
        return mapping;
    }

    private void checkTopic(Entry topic, List<String> levels) {
        for (int at = 0; at < levels.size(); at++) {
            String level = levels.get(at);
            String column = TopicMapping.columnOf(level);
            if (column != null) {
                fill(topic, column);
            } else if (!level.equals("+")
                    && !(level.equals("#") && at == levels.size() - 1)
                    && !PLAIN_LEVEL.matcher(level).matches()) {
                throw topic.error("+ and {COLUMN} must each be a whole level, and # the whole last one, not " + level);
            }
        }
    }

    private void checkCsv(Entry entry, TopicMapping mapping) {
        schema.nullable().forEach(column -> unfilled.remove(column.name()));
        if (!mapping.json().isEmpty() || !mapping.when().isEmpty()) {
            throw entry.get("csv").error("cannot go with json or when, which are for JSON payloads");
        } else if (mapping.csv().isEmpty()) {
            throw entry.get("csv").error("must name the payload's fields");
        } else if (!unfilled.isEmpty()) {
            throw entry.error("nothing fills " + String.join(", ", unfilled)
                    + ": use the topic, csv or set, or for the time, time: arrival");
        }
    }

    private Map<String, String> pointers(Entry json) {
        Map<String, String> pointers = new LinkedHashMap<>();
        for (Entry column : json.entries()) {
            pointers.put(
                    fill(column, column.name()),
                    column.text().equals(TopicMapping.EACH) ? TopicMapping.EACH : pointer(column));
        }
        return pointers;
    }

    private Map<String, String> constants(Entry set) {
        Map<String, String> constants = new LinkedHashMap<>();
        for (Entry column : set.entries()) {
            ColumnType type = schema.columns()
                    .get(names().indexOf(fill(column, column.name())))
                    .type();
            String value = column.node().isNumber() && !type.equals(ColumnType.VARCHAR)
                    ? plainNumber(column)
                    : text(column.asWritten());
            if (type.equals(ColumnType.TIMESTAMP)) {
                throw column.error("the time cannot be a constant; use time: arrival");
            } else if (!type.equals(ColumnType.VARCHAR)
                    && !NUMBER.matcher(value).matches()) {
                throw column.error("must be a number, not " + value);
            }
            constants.put(column.name(), value);
        }
        return constants;
    }

    /** Not through a double, which would round it. One that is far out of range is left as it is. */
    private static String plainNumber(Entry number) {
        if (number.node().isIntegralNumber()) {
            return number.node().asString();
        }
        String written = text(number.asWritten());
        return SCIENTIFIC.matcher(written).matches()
                ? new BigDecimal(written).stripTrailingZeros().toPlainString()
                : written;
    }

    private String fill(Entry place, String column) {
        if (!unfilled.remove(column)) {
            throw place.error(
                    names().contains(column)
                            ? "column " + column + " is filled twice"
                            : "the stream has no column " + column + "; it has " + String.join(", ", names()));
        }
        return column;
    }

    private List<String> names() {
        return schema.columns().stream().map(Column::name).toList();
    }

    private static String pointer(Entry entry) {
        if (!POINTER.matcher(text(entry)).matches()) {
            throw entry.error("must be a JSON pointer such as /ENERGY/Power, with at most one *, at the end of a step");
        }
        return entry.text();
    }

    private static String text(Entry entry) {
        if (entry.text().length() > MAX_CHARS) {
            throw entry.error("may have " + MAX_CHARS + " characters at most");
        }
        return entry.text();
    }

    private static List<Entry> items(Entry list, int most) {
        List<Entry> items = list.isPresent() ? list.items() : List.of();
        if (items.size() > most) {
            throw list.error("may have " + most + " items at most");
        }
        return items;
    }
}
