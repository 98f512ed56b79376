package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.control.ResultHeader;
import io.surety.operators.EarlyGlobals;
import io.surety.operators.graph.Parcel;
import io.surety.operators.rows.RowChanges;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.query.plan.KeyedPlan;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What an eventful cluster has written to its feeds. As in {@link ContentTarget}, any exception will do. */
final class FeedTarget {
    private final Specimen specimen = Specimen.eventful(FileSizes.DEFAULT, (_, _) -> {});
    private final SimulatedMachine machine = specimen.cluster.machine(0);

    private FeedTarget() {}

    static Target create() {
        FeedTarget target = new FeedTarget();
        List<byte[]> globals = target.valuesOf("globals");
        assertThat(globals)
                .as("an answer without the silent homes")
                .anyMatch(value -> EarlyGlobals.decode(value) != null);
        Decoders decoders = new Decoders(RuntimeException.class)
                .add(globals, EarlyGlobals::decode)
                .add(target.valuesOf("results"), ResultHeader::decode)
                .add(target.valuesOf("vertex"), Parcel::batchesOf);
        KeyedPlan plan =
                Objects.requireNonNull(Events.MANIFEST.tasks().getFirst().plan().keyed());
        return decoders.add(
                target.valuesOf("rows-" + target.taskWithSilentHomes()), value -> RowChanges.decode(plan, value));
    }

    private String taskWithSilentHomes() {
        return logsOf("globals").stream()
                .filter(log -> valuesIn(log).stream().anyMatch(value -> EarlyGlobals.decode(value) != null))
                .findFirst()
                .orElseThrow()
                .split("-", -1)[1];
    }

    private List<byte[]> valuesOf(String feeds) {
        List<byte[]> values = new ArrayList<>();
        logsOf(feeds).forEach(log -> values.addAll(valuesIn(log)));
        assertThat(values).as(feeds).isNotEmpty();
        return values;
    }

    private List<String> logsOf(String feeds) {
        return machine.disk().paths().stream()
                .filter(path -> path.startsWith("feeds/" + feeds + "-") && path.contains("/log/"))
                .map(path -> path.substring(0, path.lastIndexOf('/')))
                .distinct()
                .toList();
    }

    private List<byte[]> valuesIn(String directory) {
        machine.kill();
        Platform platform = machine.boot();
        try (SlideLog log = SlideLog.open(platform.disk(), directory, platform.controllerLoop())) {
            return log.read(log.holeEnd(0), log.heldThrough(log.holeEnd(0)), 1 << 20).items().stream()
                    .map(Span.Item::value)
                    .toList();
        }
    }
}
