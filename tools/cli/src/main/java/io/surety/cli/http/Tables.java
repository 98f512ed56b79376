package io.surety.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.client.ClusterApi;
import io.surety.postgres.link.SqlTable;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Learns the columns of a task, stream or table from its cluster. */
public final class Tables {
    private static final Pattern TYPE = Pattern.compile("([A-Z]+)(?:\\((\\d+),(\\d+)\\))?( NULL)?");
    private static final Map<String, Integer> TIME_SCALES = Map.of("s", 3, "ms", 0, "us", -3, "ns", -6);

    private Tables() {}

    /** A name that a task has means the task. The table has no key. */
    public static SqlTable find(ClusterApi api, String name) throws InterruptedException {
        JsonNode manifest = Json.MAPPER.readTree(api.get("/v1/manifest"));
        if (manifest.path("tasks").has(name)) {
            JsonNode task = Json.MAPPER.readTree(api.get("/v1/tasks/" + URLEncoder.encode(name, UTF_8)));
            List<Column> columns = IntStream.range(0, task.path("columns").size())
                    .mapToObj(at -> column(
                            task.path("columns").path(at).asString(),
                            task.path("types").path(at)))
                    .toList();
            return SqlTable.ofTask(name, columns, List.of());
        }
        boolean isTable = manifest.path("tables").has(name);
        JsonNode stream = manifest.path(isTable ? "tables" : "streams").path(name);
        if (stream.isMissingNode()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is no task, stream or table " + name);
        }
        List<Column> columns = stream.path("columns")
                .propertyStream()
                .map(each -> column(each.getKey(), each.getValue()))
                .toList();
        return new SqlTable(
                name,
                isTable ? SqlTable.Kind.TABLE : SqlTable.Kind.STREAM,
                columns,
                List.of(),
                false,
                columns.stream()
                        .map(Column::name)
                        .toList()
                        .indexOf(stream.path("time").asString()),
                TIME_SCALES.getOrDefault(stream.path("time_unit").asString("s"), 3));
    }

    private static Column column(String name, JsonNode type) {
        Matcher parts = TYPE.matcher(type.asString(""));
        if (!parts.matches()) {
            throw new IllegalStateException("column " + name + " has the unknown type " + type);
        }
        return new Column(
                name,
                parts.group(2) == null
                        ? new ColumnType(ColumnType.Kind.valueOf(parts.group(1)), 0, 0)
                        : ColumnType.decimal(Integer.parseInt(parts.group(2)), Integer.parseInt(parts.group(3))));
    }
}
