package io.surety.workload;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The streams of the example manifests. Each takes the plug trace's readings, one for one, in a form of its own. */
public enum ExampleStream {
    /** Voltline's: the trace as it is. */
    READINGS,

    /** Each plug is a caller that makes a request a second, to one of 20 services. The busiest takes 37%. */
    REQUESTS,

    /** As in DEBS 2014: homes are the households of 40 houses, and a plug reports its load and its work in turn. */
    MEASUREMENTS;

    private static final List<String> SERVICES =
            IntStream.range(0, 20).mapToObj(number -> "service-" + number).toList();
    private static final List<Column> WITH_TEXT_KEYS = PlugStream.SCHEMA.columns().stream()
            .map(column ->
                    column.type().equals(ColumnType.BIGINT) ? new Column(column.name(), ColumnType.VARCHAR) : column)
            .toList();
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final int HOUSES = 40;

    public List<Column> columns() {
        return switch (this) {
            case READINGS -> PlugStream.SCHEMA.columns();
            case REQUESTS ->
                List.of(
                        new Column("ts", ColumnType.TIMESTAMP),
                        new Column("service", ColumnType.VARCHAR),
                        new Column("request_id", ColumnType.BIGINT),
                        new Column("millis", ColumnType.decimal(10, 2)));
            case MEASUREMENTS ->
                List.of(
                        new Column("id", ColumnType.BIGINT),
                        new Column("ts", ColumnType.TIMESTAMP),
                        new Column("value", ColumnType.decimal(12, 3)),
                        new Column("property", ColumnType.BIGINT),
                        new Column("plug", ColumnType.BIGINT),
                        new Column("household", ColumnType.BIGINT),
                        new Column("house", ColumnType.BIGINT));
        };
    }

    /** Voltline's stream may also have its keys as text. Appended columns are left null. */
    public boolean fits(StreamSchema schema) {
        List<Column> required = schema.columns().subList(0, schema.requiredColumns());
        return required.equals(columns()) || (this == READINGS && required.equals(WITH_TEXT_KEYS));
    }

    /** Takes a batch that is laid out as {@link PlugStream}, and a schema that {@link #fits}. */
    public ReadingBatch recast(ReadingBatch plugs, StreamSchema schema) {
        if (schema.columns().equals(PlugStream.SCHEMA.columns())) {
            return plugs;
        }
        ReadingBatch batch = new ReadingBatch(schema, plugs.size());
        for (int row = 0; row < plugs.size(); row++) {
            switch (this) {
                case READINGS -> addReading(plugs, row, batch);
                case REQUESTS -> addRequest(plugs, row, batch);
                case MEASUREMENTS -> addMeasurement(plugs, row, batch);
            }
        }
        return batch;
    }

    /** The stream's name. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static void addReading(ReadingBatch plugs, int row, ReadingBatch into) {
        int added = into.addRow();
        for (int column = 0; column < into.schema().requiredColumns(); column++) {
            if (into.schema().columns().get(column).type().equals(ColumnType.VARCHAR)) {
                into.strings(column)[added] = Long.toString(plugs.longs(column)[row]);
            } else {
                into.copyCell(added, column, plugs, row);
            }
        }
    }

    private static void addRequest(ReadingBatch plugs, int row, ReadingBatch into) {
        long second = Math.floorDiv(plugs.longs(PlugStream.TIME)[row], 1000);
        long caller = Dice.roll(plugs.longs(PlugStream.HOME)[row], plugs.longs(PlugStream.PLUG)[row]);
        long request = Dice.roll(caller, second);
        double popularity = Dice.uniform(request, 0);
        int service = (int) (SERVICES.size() * popularity * popularity * popularity);
        // Log-logistic: half take under the service's typical time, and one in a thousand 32 times as long.
        double share = Dice.uniform(request, 1);
        double millis = (10 + 4 * service) * Math.sqrt(share / (1 - share));
        int added = into.addRow();
        into.longs(0)[added] = second * 1000 + Math.floorMod(caller, 1000);
        into.strings(1)[added] = SERVICES.get(service);
        into.longs(2)[added] = caller >>> 16;
        into.longs(3)[added] = Math.round(100 * Math.min(millis, TIMEOUT_MILLIS));
    }

    private static void addMeasurement(ReadingBatch plugs, int row, ReadingBatch into) {
        long timeMs = plugs.longs(PlugStream.TIME)[row];
        long home = plugs.longs(PlugStream.HOME)[row];
        long plug = plugs.longs(PlugStream.PLUG)[row];
        long second = Math.floorDiv(timeMs, 1000);
        boolean isLoad = (second + plug) % 2 == 0;
        int added = into.addRow();
        into.longs(0)[added] = second;
        into.longs(1)[added] = timeMs;
        into.longs(2)[added] = isLoad ? plugs.longs(PlugStream.LOAD)[row] : second / 60 + plug % 1000;
        into.longs(3)[added] = isLoad ? 1 : 0;
        into.longs(4)[added] = plug;
        into.longs(5)[added] = home;
        into.longs(6)[added] = Math.floorMod(home, HOUSES);
    }
}
