package io.surety.sql.manifest;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.StreamDefinition;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A stream's part of a manifest. */
public final class StreamFields {
    private static final int MAX_COLUMNS = 32;
    private static final int MAX_KEY_COLUMNS = 8;
    private static final int MAX_PRECISION = 18;
    private static final String NULL = " NULL";
    private static final long MAX_RATE = 1_000_000_000;
    private static final Duration LONGEST = Duration.ofDays(7);
    private static final Duration LONGEST_RETAIN = Duration.ofDays(366);
    private static final Pattern COLUMN_NAME = Pattern.compile("\\P{Cntrl}{1,64}");
    private static final Pattern DECIMAL = Pattern.compile("DECIMAL *\\( *(\\d{1,4}) *(?:, *(\\d{1,4}) *)?\\)");
    private static final List<String> CLOCKS = List.of("wall", "manual");
    private static final List<String> OUTAGE_KEYS = List.of("all", "silent");
    private static final List<String> OUTAGE_SENDERS = List.of("any", "declared");
    private static final double USUAL_BELOW = 0.95;
    private static final List<String> VALUE_RANGES = List.of("moving", "fixed");
    private static final List<String> TIME_UNITS = List.of("s", "ms", "us", "ns");
    private static final List<Long> TIME_UNIT_NANOS = List.of(1_000_000_000L, 1_000_000L, 1000L, 1L);

    private final List<Column> columns = new ArrayList<>();
    private final List<Integer> nullable = new ArrayList<>();
    private final List<Integer> identity = new ArrayList<>();

    private StreamFields() {}

    public static StreamDefinition read(Entry stream, StreamSchema.Kind kind) {
        stream.withFields(
                "columns",
                "time",
                "key",
                "sequence",
                "lateness",
                "outage",
                "ahead",
                "remember",
                "retain",
                "max_rate",
                "partitions",
                "clock",
                "time_unit",
                "time_zone",
                "value_ranges",
                "mqtt");
        String name = stream.checkedName();
        StreamSchema schema = new StreamFields().schema(stream, kind);
        return new StreamDefinition(
                        name,
                        schema,
                        !stream.get("clock").isPresent() || stream.get("clock").choice(CLOCKS) == 0,
                        stream.get("max_rate").isPresent()
                                ? stream.get("max_rate").wholeNumber(1, MAX_RATE)
                                : 0,
                        stream.get("value_ranges").isPresent()
                                && stream.get("value_ranges").choice(VALUE_RANGES) == 1,
                        stream.get("partitions").isPresent()
                                ? (int) stream.get("partitions").wholeNumber(1, StreamDefinition.MAX_PARTITIONS)
                                : 0,
                        MappingFields.read(stream.get("mqtt"), schema),
                        outage(stream.get("outage"), schema))
                .retaining(stream.get("retain").durationMs(0, LONGEST_RETAIN, Duration.ZERO));
    }

    public static void write(StreamDefinition stream, ObjectNode out) {
        StreamSchema schema = stream.schema();
        ObjectNode columns = out.putObject("columns");
        schema.columns()
                .forEach(column -> columns.put(
                        column.name(), column.type() + (schema.nullable().contains(column) ? NULL : "")));
        out.put("time", schema.columns().get(schema.timeColumn()).name());
        ArrayNode key = out.putArray("key");
        schema.keyColumns()
                .forEach(column -> key.add(schema.columns().get(column).name()));
        if (schema.sequenceColumn() >= 0) {
            out.put("sequence", schema.columns().get(schema.sequenceColumn()).name());
        }
        out.put("lateness", Durations.format(schema.latenessMs()));
        if (stream.outage() != null) {
            ObjectNode outage = out.putObject("outage")
                    .put("below", stream.outage().below())
                    .put("lateness", Durations.format(stream.outage().latenessMs()));
            if (stream.outage().keys() != Outage.Keys.ALL) {
                outage.put("keys", OUTAGE_KEYS.get(stream.outage().keys().ordinal()));
            }
            if (stream.outage().senders() != Outage.Senders.ANY) {
                outage.put(
                        "senders", OUTAGE_SENDERS.get(stream.outage().senders().ordinal()));
            }
        }
        out.put("ahead", Durations.format(schema.aheadMs()));
        out.put("remember", Durations.format(schema.rememberMs()));
        if (stream.retainMs() > 0) {
            out.put("retain", Durations.format(stream.retainMs()));
        }
        if (stream.maxRate() > 0) {
            out.put("max_rate", stream.maxRate());
        }
        if (stream.partitions() > 0) {
            out.put("partitions", stream.partitions());
        }
        out.put("clock", CLOCKS.get(stream.wallClock() ? 0 : 1));
        out.put("time_unit", TIME_UNITS.get(TIME_UNIT_NANOS.indexOf(schema.timeUnitNanos())));
        if (schema.timeZone() != null) {
            out.put("time_zone", schema.timeZone());
        }
        if (stream.fixedRanges()) {
            out.put("value_ranges", VALUE_RANGES.get(1));
        }
        if (!stream.mqtt().isEmpty()) {
            MappingFields.write(stream.mqtt(), out.putArray("mqtt"));
        }
    }

    private StreamSchema schema(Entry stream, StreamSchema.Kind kind) {
        readColumns(stream.get("columns"), kind);
        if (columns.stream().noneMatch(column -> column.type().equals(ColumnType.TIMESTAMP))
                && !stream.get("time").isPresent()) {
            throw stream.get("time")
                    .error("is missing; every row has a time, so add a TIMESTAMP column and name it here");
        }
        int time = role(stream.get("time"), ColumnType.TIMESTAMP);
        List<Integer> key = stream.get("key").items().stream()
                .map(item -> role(item, ColumnType.BIGINT, ColumnType.VARCHAR))
                .toList();
        if (key.isEmpty() || key.size() > MAX_KEY_COLUMNS) {
            throw stream.get("key").error("must name 1 to " + MAX_KEY_COLUMNS + " columns");
        }
        Entry unit = stream.get("time_unit");
        StreamSchema schema = new StreamSchema(
                List.copyOf(columns),
                time,
                key,
                stream.get("sequence").isPresent() ? role(stream.get("sequence"), ColumnType.BIGINT) : -1,
                TIME_UNIT_NANOS.get(unit.isPresent() ? unit.choice(TIME_UNITS) : 0),
                timeZone(stream.get("time_zone")),
                stream.get("lateness").durationMs(0, LONGEST),
                stream.get("ahead").durationMs(0, LONGEST, Duration.ofSeconds(10)),
                stream.get("remember").durationMs(0, LONGEST, Duration.ofMinutes(10)),
                kind,
                List.copyOf(nullable));
        checkValues(schema, stream.get("columns"));
        return schema;
    }

    private static void checkValues(StreamSchema schema, Entry columns) {
        if (schema.ofTable() && schema.valueColumns().isEmpty()) {
            throw columns.error("a table needs a column besides its time and key");
        }
        for (int index : schema.valueColumns()) {
            Column column = schema.columns().get(index);
            if ((column.type().equals(ColumnType.VARCHAR) && !schema.ofTable())
                    || column.type().equals(ColumnType.TIMESTAMP)) {
                throw columns.get(column.name())
                        .error("a column that is not the time or a key must be " + (schema.ofTable() ? "VARCHAR, " : "")
                                + "BIGINT or DECIMAL(p,s)"
                                + (column.type().equals(ColumnType.VARCHAR)
                                        ? "; a text belongs in the key, or in a table"
                                        : ""));
            }
        }
    }

    private static @Nullable Outage outage(Entry outage, StreamSchema schema) {
        if (!outage.isPresent()) {
            return null;
        }
        Entry whose = outage.withFields("below", "lateness", "keys", "senders").get("senders");
        Outage.Senders senders = Outage.Senders.values()[whose.isPresent() ? whose.choice(OUTAGE_SENDERS) : 0];
        double below =
                senders == Outage.Senders.DECLARED && !outage.get("below").isPresent()
                        ? USUAL_BELOW
                        : outage.get("below").fraction();
        if (below == 0) {
            throw outage.get("below").error("must be more than 0, or no second would ever be held");
        }
        long latenessMs = outage.get("lateness").durationMs(0, Outage.LONGEST);
        if (latenessMs <= schema.latenessMs()) {
            throw outage.get("lateness")
                    .error("must be longer than the stream's lateness of " + Durations.format(schema.latenessMs()));
        }
        Entry keys = outage.get("keys");
        return new Outage(
                below, latenessMs, Outage.Keys.values()[keys.isPresent() ? keys.choice(OUTAGE_KEYS) : 0], senders);
    }

    private void readColumns(Entry declared, StreamSchema.Kind kind) {
        if (declared.entries().isEmpty() || declared.entries().size() > MAX_COLUMNS) {
            throw declared.error("must map 1 to " + MAX_COLUMNS + " column names to their types");
        }
        for (Entry column : declared.entries()) {
            String name = column.name();
            if (!COLUMN_NAME.matcher(name).matches()) {
                throw column.error("a column's name is 1 to 64 printable characters");
            }
            if (name.equalsIgnoreCase("window_start") || name.equalsIgnoreCase("window_end")) {
                throw column.error("this name is kept for the column that a window adds");
            }
            if (columns.stream().anyMatch(other -> other.name().equalsIgnoreCase(name))) {
                throw column.error("SQL ignores case, so this name is already taken");
            }
            String type = column.text().strip().toUpperCase(Locale.ROOT);
            if (type.endsWith(NULL) && kind == StreamSchema.Kind.TABLE) {
                throw column.error("leave out NULL: a table's values may always be null, and its time and key never");
            } else if (type.endsWith(NULL)) {
                nullable.add(columns.size());
                type = type.substring(0, type.length() - NULL.length()).strip();
            }
            columns.add(new Column(name, type(column, type)));
            if (!nullable.isEmpty() && nullable.getLast() != columns.size() - 1) {
                throw column.error("must be NULL too, since the columns that may be null come last");
            }
        }
    }

    private static ColumnType type(Entry column, String name) {
        for (ColumnType type : List.of(ColumnType.TIMESTAMP, ColumnType.BIGINT, ColumnType.VARCHAR)) {
            if (name.equals(type.toString())) {
                return type;
            }
        }
        Matcher decimal = DECIMAL.matcher(name);
        if (!decimal.matches()) {
            boolean cutAtComma = name.contains("(") && !name.contains(")");
            throw column.error(
                    "unknown type " + column.text() + "; the types are TIMESTAMP, BIGINT, DECIMAL(p,s) and VARCHAR"
                            + (cutAtComma ? " (within YAML's braces, put DECIMAL(p,s) in quotes)" : ""));
        }
        int precision = Integer.parseInt(decimal.group(1));
        int scale = decimal.group(2) == null ? 0 : Integer.parseInt(decimal.group(2));
        if (precision < 1 || precision > MAX_PRECISION || scale > precision) {
            throw column.error("DECIMAL(p,s) needs 1 <= p <= " + MAX_PRECISION + " and s <= p");
        }
        return ColumnType.decimal(precision, scale);
    }

    /** The column that an entry names as a part of a reading's identity. */
    private int role(Entry entry, ColumnType... allowed) {
        int index = entry.choice(columns.stream().map(Column::name).toList());
        if (identity.contains(index)) {
            throw entry.error("column " + entry.text() + " is already the time or a key");
        }
        if (nullable.contains(index)) {
            throw entry.error("column " + entry.text() + " is NULL, which only a value may be");
        }
        if (!List.of(allowed).contains(columns.get(index).type())) {
            throw entry.error("column " + entry.text() + " is "
                    + columns.get(index).type() + ", but must be "
                    + String.join(
                            " or ",
                            List.of(allowed).stream().map(ColumnType::toString).toList()));
        }
        identity.add(index);
        return index;
    }

    private static @Nullable String timeZone(Entry zone) {
        try {
            return zone.isPresent() ? ZoneId.of(zone.text()).getId() : null;
        } catch (DateTimeException unknown) {
            throw zone.error("unknown time zone " + zone.text() + "; use a name such as Europe/Berlin or UTC");
        }
    }
}
