package io.surety.simulation;

import io.surety.platform.Crc32c;
import io.surety.platform.Disk;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What of a {@link StoredCluster}'s directory depends only on its readings, and so must be alike in every release of a level. */
public final class StoredFeeds {
    private static final long AFTER = StoredCluster.FIRST_SECOND;
    private static final long THROUGH = StoredCluster.STOPPED_AT - 5;

    private StoredFeeds() {}

    /** Writes an archive, and gives a checksum of each feed that replicas make side by side. */
    public static SortedMap<String, String> write(Path archive) throws IOException {
        Files.deleteIfExists(archive);
        StoredCluster.write(archive);
        Simulation simulation = new Simulation(1);
        SimulatedMachine machine = simulation.machine("reader");
        Platform platform = machine.boot();
        Disk disk = platform.disk();
        SortedMap<String, String> found = new TreeMap<>();
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> files = Files.walk(zip.getPath("n1"))) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                String path = zip.getPath("n1").relativize(file).toString();
                simulation.await(disk.replace(path, Files.readAllBytes(file)));
            }
        }
        for (String feed : disk.list("feeds")) {
            if (feed.matches("(blocks|rows|globals)-.*")) {
                try (SlideLog log = SlideLog.open(disk, "feeds/" + feed + "/log", platform.mainLoop())) {
                    found.put("feed " + feed, checksumOf(log));
                }
            }
        }
        return found;
    }

    private static String checksumOf(SlideLog log) {
        ByteWriter all = new ByteWriter();
        for (long slide = AFTER; slide < THROUGH; slide++) {
            log.read(slide, slide + 1, Integer.MAX_VALUE).write(all);
        }
        return "%08x".formatted(Crc32c.ofAll(List.of(all.toBytes())));
    }
}
