package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Redundancy;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.server.explain.Explanation;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.Stream;

/** Manifests and their SQL. What is accepted must survive being shown and applied again. */
final class ManifestTarget {
    static final String SERIES =
            "SELECT home, plug, INTEGRAL(load, INTERVAL '5' SECOND) AS e, INCREASE(load, INTERVAL '5' SECOND) AS i, ARG_MAX(load, ts) AS l FROM @ GROUP BY window_end, home, plug";
    static final List<String> QUERIES = List.of(
            "SELECT home, AVG(load * 2 - 1) AS a, MAX(CASE WHEN load > 1.5 THEN load ELSE -load / 3 END) AS b FROM @ WHERE plug <> 1 AND NOT home IN (1, 2) GROUP BY window_end, home HAVING COUNT(*) > 1 ORDER BY a DESC LIMIT 3",
            "SELECT PERCENTILE_DISC(0.99) WITHIN GROUP (ORDER BY load) AS p, SUM(load) FILTER (WHERE load BETWEEN 0 AND 9) AS s FROM @ GROUP BY window_end",
            "SELECT MEDIAN(m) AS m FROM (SELECT window_end, plug, CAST(MIN(load) AS DECIMAL(12,1)) AS m FROM @ GROUP BY window_end, plug) GROUP BY window_end",
            "SELECT COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY window_end",
            SERIES);

    private static final Manifest STREAMS = new Manifest(Specimen.MANIFEST.streams(), List.of());

    private ManifestTarget() {}

    static Target create() {
        String[] manifests = Stream.of(
                        "specimen",
                        "eventful",
                        "voltline",
                        "plug-medians",
                        "home-reports",
                        "response-times",
                        "debs-2014",
                        "mqtt/tasmota",
                        "mqtt/shelly")
                .map(name -> Specimen.resource(name + ".yaml"))
                .toArray(String[]::new);
        Manifest voltline =
                ManifestCompiler.compile(Specimen.resource("voltline.yaml"), new Manifest(List.of(), List.of()));
        return new Decoders(SuretyException.class)
                .add(Decoders.utf8(manifests), text -> compile(new String(text, UTF_8), STREAMS))
                .add(
                        Decoders.utf8(Specimen.resource("grid.yaml"), Specimen.resource("energy.yaml")),
                        text -> compile(new String(text, UTF_8), voltline))
                .add(
                        Decoders.utf8(QUERIES.toArray(String[]::new)),
                        sql -> compile(task(new String(sql, UTF_8)), STREAMS));
    }

    static String task(String sql) {
        String whole =
                sql.replace("@", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)");
        return "{\"tasks\": {\"extra\": {\"sql\": " + Json.MAPPER.writeValueAsString(whole)
                + ", \"contract\": {\"ceiling\": \"5s\"}}}}";
    }

    private static void compile(String text, Manifest running) {
        Manifest declared = ManifestCompiler.compile(text, running);
        declared.tasks().forEach(task -> Explanation.of(task, declared, running, Redundancy.ONE));
        try {
            assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(declared), Manifest.class))
                    .isEqualTo(declared);
            assertThat(ManifestCompiler.compile(ManifestCompiler.render(declared), running))
                    .isEqualTo(declared);
        } catch (SuretyException e) {
            throw new AssertionError("the manifest was accepted, but not as it is shown", e);
        }
    }
}
