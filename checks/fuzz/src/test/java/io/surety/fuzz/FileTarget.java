package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.store.SnapshotFiles;
import io.surety.consensus.store.WriteAheadLog;
import io.surety.platform.Disk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.SingleMachine;
import io.surety.storage.CheckedFile;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SegmentLimits;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A node's files as they lie on disk. Damage may lose what they hold, but must never raise an error or change it. */
final class FileTarget {
    private static final int SLIDES = 12;
    private static final String LOG = "log";

    private FileTarget() {}

    static Target create() {
        Decoders decoders = new Decoders();
        slideLog()
                .forEach((path, content) ->
                        decoders.add(List.of(content), bytes -> readSlides(machineWith(path, bytes))));
        Specimen specimen = new Specimen();
        SimulatedMachine machine = specimen.cluster.machine(0);
        machine.kill();
        Disk disk = machine.boot().disk();
        for (String path : machine.disk().paths()) {
            if (path.startsWith("raft/")) {
                decoders.add(
                        List.of(Objects.requireNonNull(disk.read(path))), bytes -> readRaft(machineWith(path, bytes)));
            }
        }
        SingleMachine writer = new SingleMachine(1);
        writer.await(CheckedFile.write(writer.disk(), "file", 1, valueOf(3)));
        return decoders.add(
                List.of(Objects.requireNonNull(writer.disk().read("file"))),
                bytes -> assertThat(CheckedFile.read(machineWith("file", bytes).disk(), "file", 1))
                        .satisfiesAnyOf(
                                read -> assertThat(read).isNull(),
                                read -> assertThat(read).isEqualTo(valueOf(3))));
    }

    /** Two sealed segments and one that is still growing. */
    private static Map<String, byte[]> slideLog() {
        SingleMachine machine = new SingleMachine(1);
        SlideLog log = SlideLog.open(machine.disk(), LOG, machine.loop(), new SegmentLimits(1 << 20, 5, 1));
        for (long slide = 1; slide <= SLIDES; slide++) {
            byte[] value = valueOf(slide);
            log.append(
                    new Span(slide - 1, slide, value.length == 0 ? List.of() : List.of(new Span.Item(slide, value))));
            machine.await(log.force());
        }
        machine.runFor(1000);
        Map<String, byte[]> files = new TreeMap<>();
        machine.diskFaults()
                .paths()
                .forEach(path ->
                        files.put(path, Objects.requireNonNull(machine.disk().read(path))));
        return files;
    }

    private static byte[] valueOf(long slide) {
        return Long.toString(slide).repeat((int) (slide % 4 * 5)).getBytes(UTF_8);
    }

    private static void readSlides(SingleMachine machine) {
        try (SlideLog log = SlideLog.open(machine.disk(), LOG, machine.loop())) {
            for (long slide = 1; slide <= SLIDES + 1; slide++) {
                try {
                    assertThat(Objects.requireNonNullElse(log.get(slide), new byte[0]))
                            .isEqualTo(valueOf(slide));
                } catch (MissingSlidesException _) {
                    // A hole, which a peer would fill.
                }
            }
            log.scrub(1 << 20);
        }
    }

    private static void readRaft(SingleMachine machine) {
        var _ = new WriteAheadLog(machine.platform(), 4096, new SnapshotFiles(machine.platform()).readAll());
        machine.runFor(100);
    }

    private static SingleMachine machineWith(String path, byte[] content) {
        SingleMachine machine = new SingleMachine(1);
        machine.await(machine.disk().replace(path, content));
        return machine;
    }
}
