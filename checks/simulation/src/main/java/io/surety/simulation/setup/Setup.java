package io.surety.simulation.setup;

import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SegmentLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * A scenario's cluster and manifest.
 *
 * @param fanOut with 2, a few nodes rely on hearsay and trees as a large cluster does
 * @param fanIn when small, a few partitions are reached through combiners as many would be
 * @param plugs about this many readings are sent for each second
 * @param meters so many more come from meters that are steady but for outages; none unless the stream declares {@code outage}
 * @param crowd so many more come from one home, which makes its partition's seconds dense
 * @param historySeconds for how long readings are sent before the first fault; unless 0, a task has windows of an hour
 * @param tasks those that exist before the first fault; the first is the ledger
 * @param added a task that is applied later
 */
public record Setup(
        int nodes,
        Redundancy redundancy,
        int fanOut,
        int fanIn,
        FileSizes fileSizes,
        ClockMode clock,
        StreamDefinition stream,
        int plugs,
        int meters,
        int crowd,
        int historySeconds,
        List<Task> tasks,
        Task added) {
    private static final int HOUR_SECONDS = 3_600;
    private static final int DAY_SECONDS = 86_400;
    private static final int CROWD = 660;

    /** How the stream's clock runs. */
    public enum ClockMode {
        WALL,
        MANUAL,
        BACKFILL_THEN_WALL
    }

    public static Setup choose(Dice dice, Mode mode) {
        if (mode == Mode.PAIRS) {
            return choose(dice, dice.between(5, 7), dice.chance(0.3) ? Redundancy.ONE : Redundancy.TWO);
        }
        if (mode == Mode.SILENT) {
            return choose(dice, Mode.ANY_FAULTS).withSilentHomes(dice);
        }
        int nodes = dice.chance(0.7) ? 3 : dice.pick(List.of(4, 5, 5, 5, 6, 7));
        return choose(dice, nodes, Redundancy.usualFor(nodes));
    }

    private static Setup choose(Dice dice, int nodes, Redundancy redundancy) {
        ClockMode clock = dice.chance(0.55)
                ? ClockMode.WALL
                : dice.pick(List.of(ClockMode.MANUAL, ClockMode.MANUAL, ClockMode.BACKFILL_THEN_WALL));
        int plugs = dice.pick(List.of(6, 20, 40));
        StreamDefinition stream = stream(dice, clock, plugs);
        List<Task> tasks = new ArrayList<>();
        tasks.add(new Task(
                "ledger",
                Shape.LEDGER,
                1,
                1,
                1,
                new Contract(0, stream.schema().latenessMs() + 1_000, null, 0),
                DAY_SECONDS));
        for (Shape shape : List.of(Shape.OUTLIERS, Shape.OUTLIERS, Shape.FLEET, Shape.QUANTILES)) {
            if (dice.chance(0.55)) {
                tasks.add(task(dice, shape.name().toLowerCase(Locale.ROOT) + tasks.size(), shape, stream));
            }
        }
        Task added = task(dice, "added", dice.pick(List.of(Shape.OUTLIERS, Shape.FLEET, Shape.QUANTILES)), stream);
        FileSizes fileSizes = fileSizes(dice);
        int fanOut = dice.chance(0.5) ? 2 : NodeSettings.FAN_OUT;
        int fanIn = dice.chance(0.5) ? dice.between(2, 4) : NodeSettings.FAN_IN;
        int meters = clock == ClockMode.WALL && nodes <= 5 && dice.chance(0.25) ? 80 * nodes : 0;
        if (meters > 0) {
            long maxRate = stream.maxRate() == 0 ? 0 : stream.maxRate() + meters;
            stream = new StreamDefinition(stream.name(), stream.schema(), true, maxRate)
                    .withOutage(new Outage(0.95, 1000L * dice.between(5, 15)));
        }
        // With a clock that jumps, or with meters, checking every window of an hour would take too long.
        int historySeconds = clock == ClockMode.WALL && meters == 0 && dice.chance(0.15) ? dice.between(60, 120) : 0;
        if (historySeconds > 0) {
            tasks.add(new Task(
                    "hour",
                    Shape.OUTLIERS,
                    1,
                    HOUR_SECONDS,
                    HOUR_SECONDS,
                    contract(dice, Shape.OUTLIERS, stream),
                    DAY_SECONDS));
        }
        int crowd = historySeconds == 0 && dice.chance(meters > 0 ? 0.35 : 0.14) ? CROWD : 0;
        if (crowd > 0 && stream.maxRate() > 0) {
            stream = new StreamDefinition(stream.name(), stream.schema(), stream.wallClock(), stream.maxRate() + crowd)
                    .withOutage(stream.outage());
        }
        return new Setup(
                nodes,
                redundancy,
                fanOut,
                fanIn,
                fileSizes,
                clock,
                stream,
                plugs,
                meters,
                crowd,
                historySeconds,
                tasks,
                added);
    }

    /** A task that sums each plug's readings shows any that a row was given without. */
    private Setup withSilentHomes(Dice dice) {
        int steady = 40 * nodes;
        StreamDefinition held = new StreamDefinition(stream.name(), stream.schema(), true, steady + 2L * plugs)
                .withOutage(new Outage(0.95, 1000L * dice.between(10, 25), Outage.Keys.SILENT));
        Contract contract = new Contract(0, schema().latenessMs() + 1_000, new Contract.Fallback(0.45, 0.25), 0);
        List<Task> all = List.of(
                ledger(),
                new Task(
                        "sums",
                        Shape.LEDGER,
                        dice.pick(List.of(1, 1, 2)),
                        dice.pick(List.of(2, 20)),
                        2,
                        contract,
                        dice.pick(List.of(3, DAY_SECONDS))),
                new Task("outliers", Shape.OUTLIERS, 1, dice.pick(List.of(6, 40)), 60, contract, DAY_SECONDS));
        return new Setup(
                nodes,
                redundancy,
                fanOut,
                fanIn,
                fileSizes,
                ClockMode.WALL,
                held,
                Math.min(plugs, 6),
                steady,
                0,
                0,
                all,
                task(dice, "added", Shape.OUTLIERS, held));
    }

    public boolean closesEarly() {
        return stream.outage() != null && stream.outage().keys() == Outage.Keys.SILENT;
    }

    public StreamSchema schema() {
        return stream.schema();
    }

    public Task ledger() {
        return tasks.getFirst();
    }

    /** A contract that the shape and the stream allow. */
    public static Contract contract(Dice dice, Shape shape, StreamDefinition stream) {
        long afterCloseMs = stream.schema().latenessMs() + dice.pick(List.of(500, 1_000));
        if (shape == Shape.FLEET || (stream.maxRate() == 0 && shape != Shape.OUTLIERS)) {
            return new Contract(0, afterCloseMs, null, 0);
        }
        double coverage = shape == Shape.OUTLIERS ? dice.pick(List.of(1.0, 0.75, 0.25, 0.25)) : 1;
        Contract.Fallback fallback =
                dice.chance(0.8) ? new Contract.Fallback(dice.pick(List.of(0.15, 0.4)), coverage) : null;
        boolean early = shape == Shape.QUANTILES && dice.chance(0.8);
        double rankError = early || dice.chance(0.2) ? dice.pick(List.of(0.02, 0.1)) : 0;
        return new Contract(rankError, early ? 1_000 : afterCloseMs, fallback, 0);
    }

    private static Task task(Dice dice, String name, Shape shape, StreamDefinition stream) {
        int slide = dice.chance(0.8) ? 1 : 2;
        return new Task(
                name,
                shape,
                slide,
                dice.pick(List.of(2, 6)),
                dice.pick(List.of(6, 20, 20)),
                contract(dice, shape, stream),
                dice.pick(List.of(3, 10, DAY_SECONDS)));
    }

    private static StreamDefinition stream(Dice dice, ClockMode clock, int plugs) {
        long maxRate = Math.round(plugs * dice.pick(List.of(0.0, 0.7, 1.0, 1.5, 1.5)));
        String manifest = """
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: "DECIMAL(9,3)"}
                    time: ts
                    key: [home, plug]
                    lateness: %ds
                    ahead: %ds
                    remember: %ds
                    clock: %s
                    %s
                """.formatted(
                        dice.between(1, 3),
                        dice.between(2, 4),
                        dice.pick(List.of(3, 10, 600)),
                        clock == ClockMode.WALL ? "wall" : "manual",
                        maxRate == 0 ? "" : "max_rate: " + maxRate);
        return ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
    }

    /** Mostly tiny, so that half a minute sees many segments and snapshots come and go. */
    private static FileSizes fileSizes(Dice dice) {
        return dice.chance(0.1)
                ? FileSizes.DEFAULT
                : new FileSizes(
                        dice.roughlyBetween(4_000, 100_000),
                        dice.roughlyBetween(2_000, 30_000),
                        new SegmentLimits(dice.roughlyBetween(200, 4_000), dice.between(4, 64), 100));
    }
}
