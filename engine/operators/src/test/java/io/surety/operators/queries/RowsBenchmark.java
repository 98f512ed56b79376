package io.surety.operators.queries;

import io.surety.operators.Globals;
import io.surety.operators.Slice;
import io.surety.operators.expression.Scalars;
import io.surety.operators.rows.PartitionRows;
import io.surety.operators.rows.RowView;
import io.surety.operators.rows.Selection;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;

/** Times planning, and everything after the window aggregates, for 400,000 plugs. Run it from the project's root. */
public final class RowsBenchmark {
    private static final int PLUGS = 400_000;
    private static final int HOMES = 60_000;
    private static final int PARTITIONS = 6;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<PartitionRows> partitions = new ArrayList<>();
    private final Row[] plugs = new Row[PLUGS];
    private final ByteWriter json = new ByteWriter();
    private final RowView view;
    private final Selection everyRow;
    private final Globals globals;

    private RowsBenchmark(QueryPlan plan) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            partitions.add(new PartitionRows(plan, false));
        }
        view = new RowView(plan, HashRange.ALL);
        everyRow = view.select(List.of(), null);
        globals = new Globals(plan.globals().stream().map(_ -> 5L).toList(), 0, 0, null);
    }

    public static void main(String[] arguments) throws IOException {
        Manifest voltline = new Manifest(List.of(), List.of());
        for (int round = 1; round <= 30; round++) {
            long start = System.nanoTime();
            voltline = compile("voltline", new Manifest(List.of(), List.of()));
            if (round == 1 || round == 30) {
                System.out.printf("compile %d: %.0f ms%n", round, (System.nanoTime() - start) / 1e6);
            }
        }
        List<TaskDefinition> medians = compile("plug-medians", voltline).tasks();
        SplittableRandom random = new SplittableRandom(2);
        for (int round = 0; round < 2; round++) {
            new RowsBenchmark(voltline.tasks().getFirst().plan()).run("outliers_1h", 60, 400, _ -> random.nextInt(2));
        }
        new RowsBenchmark(medians.get(0).plan()).run("plug_medians", 100_000, 15, _ -> random.nextInt(100_000));
        new RowsBenchmark(medians.get(1).plan()).run("typical_plug", 100_000, 15, _ -> random.nextInt(100_000));
        QueryPlan silent = compile("home-reports", voltline).tasks().get(1).plan();
        new RowsBenchmark(silent).run("silent_plugs", PLUGS, 15, slide -> slide * 1000 - 1);
    }

    private static Manifest compile(String example, Manifest current) throws IOException {
        return ManifestCompiler.compile(Files.readString(Path.of("examples", example + ".yaml")), current);
    }

    private void run(String name, int changed, int slides, LongUnaryOperator value) {
        double[] first = slide(0, PLUGS, value);
        double[][] rest = new double[slides][];
        Arrays.setAll(rest, slide -> slide(slide + 1, changed, value));
        double[] medians = new double[first.length];
        Arrays.setAll(
                medians,
                step -> Arrays.stream(rest)
                        .mapToDouble(times -> times[step])
                        .sorted()
                        .toArray()[slides / 2]);
        String format = "%s, %s: partitions %.3f ms, reader's changes %.3f ms, all rows %.3f ms, items %.0f bytes%n";
        System.out.printf(format, name, "first slide", first[0], first[1], first[2], first[3]);
        System.out.printf(format, name, changed + " plugs", medians[0], medians[1], medians[2], medians[3]);
    }

    private double[] slide(long windowEnd, int changed, LongUnaryOperator value) {
        Changes.Builder[] builders = new Changes.Builder[PARTITIONS];
        Arrays.setAll(builders, _ -> new Changes.Builder());
        for (int index = 0; index < changed; index++) {
            int plug = changed == PLUGS ? index : random.nextInt(PLUGS);
            Row row = new Row(3).set(0, plug % HOMES).set(1, plug).set(2, value.applyAsLong(windowEnd));
            builders[plug % PARTITIONS].replace(plugs[plug], row);
            plugs[plug] = row;
        }
        Changes[] changes = Arrays.stream(builders).map(Changes.Builder::build).toArray(Changes[]::new);
        Scalars scalars = new Scalars(windowEnd, globals.values());
        long start = System.nanoTime();
        byte[][] items = new byte[PARTITIONS][];
        for (int partition = 0; partition < PARTITIONS; partition++) {
            partitions.get(partition).apply(0, changes[partition], scalars);
            var _ = partitions.get(partition).flush(scalars, new Slice(Long.MAX_VALUE));
            byte[] item = partitions.get(partition).take(_ -> null);
            items[partition] = windowEnd == 0 ? partitions.get(partition).base(new Slice(Long.MAX_VALUE)) : item;
        }
        long published = System.nanoTime();
        long bytes = 0;
        for (int partition = 0; partition < PARTITIONS; partition++) {
            if (items[partition] != null) {
                view.apply(partition, items[partition]);
                bytes += items[partition].length;
            }
        }
        view.settle(windowEnd, globals, null);
        view.publish();
        json.resize(0);
        view.writeHeading(json, Map.of());
        everyRow.writeChanges(null, List.of(), json);
        long told = System.nanoTime();
        json.resize(0);
        everyRow.writeAll(json);
        return new double[] {
            (published - start) / 1e6, (told - published) / 1e6, (System.nanoTime() - told) / 1e6, bytes
        };
    }
}
