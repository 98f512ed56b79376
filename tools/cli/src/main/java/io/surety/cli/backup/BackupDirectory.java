package io.surety.cli.backup;

import io.surety.api.NodeAddress;
import io.surety.backup.Backup;
import io.surety.backup.BackupIndex;
import io.surety.backup.CopyProgress;
import io.surety.backup.Restore;
import io.surety.backup.Salvage;
import io.surety.backup.StepCaller;
import io.surety.client.ClusterApi;
import io.surety.cluster.kept.KeptPages;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.StreamEntry;
import io.surety.platform.host.HostCommand;
import io.surety.platform.host.ReadOnlyDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A backup on this machine. Progress goes to standard error, and outcomes to standard output. */
public record BackupDirectory(Path path) implements BackupIndex.Source {
    private static final long PROGRESS_GAP_NS = Duration.ofSeconds(2).toNanos();

    /** Copies the cluster through any of the nodes. */
    public void take(ClusterApi cluster) throws InterruptedException {
        try (HostCommand host = new HostCommand()) {
            Backup backup = new Backup(
                    host.loop(),
                    host.clock(),
                    new SecureRandom(),
                    host.open(path),
                    callers(cluster),
                    new Printer("Copied"));
            System.out.println("Wrote " + describe(host.await(backup.take())) + ".");
        }
    }

    /** Makes the backup from copies of data directories, which stay as they are. */
    public void salvage(List<Path> directories) throws InterruptedException {
        List<Salvage.Copy> copies = directories.stream()
                .map(copy -> new Salvage.Copy(copy.toString(), new ReadOnlyDisk(copy)))
                .toList();
        try (HostCommand host = new HostCommand()) {
            Salvage salvage = new Salvage(host.loop(), host.open(path), KeptPages::replay, new Printer("Copied"));
            System.out.println("Wrote " + describe(host.await(salvage.from(copies))) + ".");
        }
    }

    /** Reads every file, and refuses a backup that is damaged or unfinished. */
    public void check() {
        BackupIndex index = BackupIndex.readFrom(this);
        Printer progress = new Printer("Checked");
        long allBytes = index.bytes();
        long bytes = 0;
        for (BackupIndex.Item item : index.items()) {
            bytes += item.readFrom(this).length;
            progress.copied(bytes, (double) bytes / (double) allBytes);
        }
        System.out.println("Found no damage in " + describe(index) + ".");
    }

    /** Forms all the nodes into a new cluster. They have yet to load their windows. */
    public void restore(ClusterApi nodes, boolean singleMachine, @Nullable Integer survive)
            throws InterruptedException {
        System.out.println("Restoring " + describe(BackupIndex.readFrom(this)) + ".");
        try (HostCommand host = new HostCommand()) {
            Restore restore = new Restore(
                    host.loop(), host.clock(), new SecureRandom(), this, singleMachine, survive, new Printer("Sent"));
            ClusterMap map = host.await(restore.onto(callers(nodes)));
            System.out.println("Formed a new cluster of "
                    + NodeAddress.named(map.nodes().stream().map(NodeAddress::id)) + ".");
            for (StreamEntry stream : map.streams()) {
                map.backups().gaps().reversed().stream()
                        .filter(gap -> gap.streamId() == stream.id() && !stream.derived())
                        .findFirst()
                        .ifPresent(gap -> System.out.println("Stream " + stream.name() + " has a gap from "
                                + Instant.ofEpochSecond(gap.from()) + " to " + Instant.ofEpochSecond(gap.to()) + "."));
            }
        }
    }

    @Override
    public byte @Nullable [] read(String file) {
        if (!Files.isDirectory(path)) {
            throw new IllegalArgumentException("there is no directory " + path);
        }
        return new ReadOnlyDisk(path).read(file);
    }

    private String describe(BackupIndex index) {
        return path + ", " + size(index.bytes()) + " of cluster " + Long.toHexString(index.clusterId())
                + " as it was at " + Instant.ofEpochMilli(index.atMs());
    }

    private static String size(long bytes) {
        return String.format(Locale.ROOT, "%,.1f MiB", (double) bytes / (1 << 20));
    }

    private static List<StepCaller> callers(ClusterApi api) {
        return api.urls().stream()
                .map(url -> api.at(List.of(url)))
                .<StepCaller>map(node -> (step, request) -> node.postOnce("/v1/backup/" + step, request))
                .toList();
    }

    private static final class Printer implements CopyProgress {
        private final String verb;
        private long dueNs = System.nanoTime() + PROGRESS_GAP_NS;
        private String noticed = "";

        Printer(String verb) {
            this.verb = verb;
        }

        @Override
        public void copied(long bytes, double share) {
            if (System.nanoTime() - dueNs >= 0) {
                dueNs = System.nanoTime() + PROGRESS_GAP_NS;
                System.err.println(verb + " " + size(bytes) + ", " + (int) (100 * share) + "%");
            }
        }

        @Override
        public void notice(String text) {
            if (!text.equals(noticed)) {
                noticed = text;
                System.err.println(text);
            }
        }
    }
}
