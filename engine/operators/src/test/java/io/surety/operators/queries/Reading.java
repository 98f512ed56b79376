package io.surety.operators.queries;

import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Map;

/**
 * A reading of the stream that these tests query.
 *
 * @param load in hundredths
 */
record Reading(long timeMs, String site, long rack, long device, long load, long level) {
    private static final Manifest STREAM = ManifestCompiler.compile("""
            streams:
              readings:
                columns:
                  ts: TIMESTAMP
                  site: VARCHAR
                  rack: BIGINT
                  device: BIGINT
                  load: DECIMAL(9,2)
                  level: BIGINT
                time: ts
                key: [site, rack, device]
                lateness: 1s
            """, new Manifest(List.of(), List.of()));
    static final StreamSchema SCHEMA = STREAM.streams().getFirst().schema();

    /** At the stream's own partitions, as stored tasks run. */
    static QueryPlan plan(String sql) {
        TaskDefinition task = task(sql);
        return task.upstream().equals(Upstream.NONE)
                ? task.plan()
                : ManifestCompiler.replan(sql, STREAM.streams().getFirst()).plan();
    }

    static TaskDefinition task(String sql) {
        Object task = Map.of("sql", sql, "contract", Map.of("ceiling", "2s"));
        String manifest = Json.MAPPER.writeValueAsString(Map.of("tasks", Map.of("task", task)));
        TaskDefinition planned =
                ManifestCompiler.compile(manifest, STREAM).tasks().getFirst();
        return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(planned), TaskDefinition.class);
    }
}
