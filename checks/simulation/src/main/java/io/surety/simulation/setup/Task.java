package io.surety.simulation.setup;

import io.surety.query.Json;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A task of a scenario.
 *
 * @param rowSeconds the window of its per-plug aggregates
 * @param fleetSeconds the window of its global ones
 */
public record Task(
        String name,
        Shape shape,
        int slideSeconds,
        int rowSeconds,
        int fleetSeconds,
        Contract contract,
        int retainSeconds) {
    /** Planning takes far longer than anything else that a scenario asks for. */
    private static final Map<String, QueryPlan> PLANS = new ConcurrentHashMap<>();

    public TaskDefinition definition(StreamDefinition stream) {
        String sql = shape.sql(slideSeconds, offsetSeconds(), rowSeconds, fleetSeconds);
        QueryPlan plan = PLANS.computeIfAbsent(sql, _ -> plan(sql, stream));
        return new TaskDefinition(name, sql, contract, retainSeconds * 1000L, stream.name(), plan);
    }

    public Task with(Contract changed) {
        return new Task(name, shape, slideSeconds, rowSeconds, fleetSeconds, changed, retainSeconds);
    }

    /** The first window_end at or after a slide. */
    public long resultFrom(long slide) {
        return slide + Math.floorMod(offsetSeconds() - slide, slideSeconds);
    }

    /** Not drawn by itself, so that a seed keeps its other draws. */
    private int offsetSeconds() {
        return retainSeconds % slideSeconds;
    }

    private static QueryPlan plan(String sql, StreamDefinition stream) {
        String manifest = "tasks: {t: {sql: %s, contract: {quality: exact, ceiling: 1m}}}"
                .formatted(Json.MAPPER.writeValueAsString(sql));
        return ManifestCompiler.compile(manifest, new Manifest(List.of(stream), List.of()))
                .tasks()
                .getFirst()
                .plan();
    }
}
