package io.surety.operators.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Globals;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A view's lines, against plain maps of the rows that its partitions hold. */
class RowViewTest {
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 1s
            tasks:
              halves:
                sql: SELECT home, SUM(load) / 2 AS half FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home
                contract: {quality: exact, ceiling: 2s}
            """;
    private static final QueryPlan PLAN = ManifestCompiler.compile(MANIFEST, new Manifest(List.of(), List.of()))
            .tasks()
            .getFirst()
            .plan();
    private static final Globals GLOBALS = Globals.ofEmptyWindows(PLAN);

    private final RowView view = new RowView(PLAN, HashRange.ALL);
    private final Selection everyRow = view.select(List.of(), null);

    @Test
    void aPlainProjectionKeepsNoSecondCopyOfItsRows() throws IOException {
        assertThat(Projection.of(PLAN)).isNotNull();
        String voltline = Files.readString(Path.of("../../examples/voltline.yaml"));
        assertThat(Projection.of(ManifestCompiler.compile(voltline, new Manifest(List.of(), List.of()))
                        .tasks()
                        .getFirst()
                        .plan()))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 60, 3_000})
    void linesFollowThePartitionsThroughBasesAndSkippedResults(int homes) {
        SplittableRandom random = new SplittableRandom(homes);
        List<SortedMap<Long, Long>> sums = List.of(new TreeMap<>(), new TreeMap<>());
        Map<Long, Long> shown = new TreeMap<>();
        for (int slide = 1; slide <= 200; slide++) {
            for (int partition = 0; partition < sums.size(); partition++) {
                SortedMap<Long, Long> changes = change(sums.get(partition), partition, homes, random);
                boolean base = random.nextInt(10) == 0;
                view.apply(partition, item(base, base ? sums.get(partition) : changes));
                if (random.nextBoolean()) {
                    view.digest();
                }
            }
            if (random.nextInt(4) > 0) {
                Map<Long, Long> before = new HashMap<>(shown);
                shown.clear();
                sums.forEach(part -> part.forEach((home, sum) -> shown.put(home, sum / 2)));
                JsonNode changes = publish(slide);
                Map<Long, Long> changed = new TreeMap<>(shown);
                changed.entrySet().removeAll(before.entrySet());
                assertThat(rowsOf(changes)).isEqualTo(changed);
                assertThat(changes.get("removed")
                                .valueStream()
                                .map(key -> key.get(0).asLong())
                                .sorted()
                                .toList())
                        .isEqualTo(before.keySet().stream()
                                .filter(home -> !shown.containsKey(home))
                                .sorted()
                                .toList());
                assertThat(rowsOf(line(everyRow::writeAll))).isEqualTo(shown);
            }
        }
    }

    @Test
    void rowsThatMoveToAChildPartitionAreNoChange() {
        view.apply(0, item(true, new TreeMap<>(Map.of(1L, 10L, 2L, 20L, 3L, 30L))));
        var _ = publish(1);
        view.apply(0, item(true, new TreeMap<>()));
        view.apply(1, item(true, new TreeMap<>(Map.of(1L, 10L))));
        view.apply(2, item(true, new TreeMap<>(Map.of(2L, 24L, 4L, 40L))));

        assertThat(publish(2).toString()).isEqualTo("{\"rows\":[[2,12],[4,20]],\"removed\":[[3]],\"withheld\":[]}");
    }

    @Test
    void itemsAddUpToABase() {
        SplittableRandom random = new SplittableRandom(1);
        SortedMap<Long, Long> sums = new TreeMap<>();
        RowItem sum = new RowItem(PLAN.keyed(), item(true, sums));
        for (int slide = 0; slide < 50; slide++) {
            sum.add(new RowItem(PLAN.keyed(), item(false, change(sums, 0, 500, random))));
        }

        assertThat(sum.encodeAsBase()).isEqualTo(item(true, sums));
    }

    @Test
    void numbersKeepTheirScaleAndSign() {
        for (long number : new long[] {0, 1, -1, 50, -999, 1_000, 12_340, -1_200, Long.MAX_VALUE, Long.MIN_VALUE}) {
            for (int scale : new int[] {0, 3, 18}) {
                assertThat(json(number, ColumnType.decimal(18, scale)))
                        .isEqualTo(BigDecimal.valueOf(number, scale).toPlainString());
            }
            assertThat(json(number, ColumnType.TIMESTAMP))
                    .isEqualTo(
                            BigDecimal.valueOf(number, 3).stripTrailingZeros().toPlainString());
        }
    }

    private static String json(long number, ColumnType type) {
        ByteWriter out = new ByteWriter();
        new JsonValues().write(Vector.of(new long[] {number}, 1), 0, type, out);
        return new String(out.toBytes(), StandardCharsets.UTF_8);
    }

    /** Null stands for a key that is removed. */
    private static SortedMap<Long, Long> change(
            SortedMap<Long, Long> sums, int partition, int homes, SplittableRandom random) {
        SortedMap<Long, Long> changes = new TreeMap<>();
        boolean keysComeAndGo = sums.isEmpty() || random.nextBoolean();
        for (int left = random.nextInt(homes); left > 0; left--) {
            long home = 2L * random.nextInt(-homes, homes) + partition;
            if (keysComeAndGo && random.nextInt(4) == 0 && !changes.containsKey(home) && sums.remove(home) != null) {
                changes.put(home, null);
            } else if (keysComeAndGo || sums.containsKey(home)) {
                sums.put(home, random.nextLong(6));
                changes.put(home, sums.get(home));
            }
        }
        return changes;
    }

    private static byte[] item(boolean base, SortedMap<Long, Long> sums) {
        RowChanges.Delta delta = new RowChanges.Delta(new ArrayList<>(), new ArrayList<>());
        sums.forEach((home, sum) -> {
            if (sum == null) {
                delta.removedKeys().add(new Row(1).set(0, home));
            } else {
                delta.upserted().add(new Row(2).set(0, home).set(1, sum));
            }
        });
        return new RowChanges(base, 0, null, List.of(delta)).encode(PLAN.keyed());
    }

    private JsonNode publish(long slide) {
        assertThat(view.settle(slide, GLOBALS, null)).isNull();
        view.publish();
        return line(out -> everyRow.writeChanges(null, List.of(), out));
    }

    private static JsonNode line(Consumer<ByteWriter> fields) {
        ByteWriter out = new ByteWriter().putByte('{');
        fields.accept(out);
        return Json.MAPPER.readTree(out.putByte('}').toBytes());
    }

    private static Map<Long, Long> rowsOf(JsonNode line) {
        return line.get("rows")
                .valueStream()
                .collect(Collectors.toMap(
                        row -> row.get(0).asLong(), row -> row.get(1).asLong()));
    }
}
