package io.surety.control;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Era;
import io.surety.mesh.Codec;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.CheckedFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps this directory's {@link Provenance} up to date. Used on the main loop, except where noted. */
final class ProvenanceFile {
    static final String FILE = "provenance";
    private static final int FORMAT_VERSION = 1;
    private static final Codec<Provenance> CODEC = Codec.json(Provenance.class);
    private static final long WRITE_GAP_MS = 1_000;

    private final Platform platform;
    private final String self;
    private @Nullable Provenance found;
    private long firstVersion = Long.MAX_VALUE;
    private List<String> strays = List.of();
    private volatile List<Era> partings = List.of();
    private @Nullable ControlState unwritten;
    private boolean resting;
    private long askingAs;
    private long storedEra;

    ProvenanceFile(Platform platform, String self, boolean ofEarlierRelease) {
        this.platform = platform;
        this.self = self;
        load();
        if (found == null && ofEarlierRelease) {
            found = Provenance.UNDATED;
            firstVersion = found.firstVersion();
        }
    }

    void load() {
        byte[] stored = CheckedFile.read(platform.disk(), FILE, FORMAT_VERSION);
        found = stored == null ? null : CODEC.decode(stored);
        firstVersion = found == null ? Long.MAX_VALUE : found.firstVersion();
    }

    /** What earlier runs left. Null for a directory that has never joined. */
    @Nullable
    Provenance found() {
        return found;
    }

    /** Whether the disk says that this generation asks to join from it. If not, it soon will. */
    boolean store(long generation) {
        boolean changed = askingAs != generation;
        askingAs = generation;
        if (found == null || found.asked().contains(generation)) {
            return true;
        }
        if (changed) {
            Provenance asking = found.askingAs(generation);
            platform.mainLoop()
                    .when(
                            CheckedFile.write(platform.disk(), FILE, FORMAT_VERSION, CODEC.encode(asking)),
                            _ -> found = asking);
        }
        return false;
    }

    long firstVersion() {
        return firstVersion;
    }

    /** The id of the latest era that this run has noted on the disk, or 0. */
    long storedEra() {
        return storedEra;
    }

    /** The logs that are to be neither opened nor deleted. The cluster may yet return to the history that they are of. */
    List<String> strays() {
        return strays;
    }

    /** The slide up to which this directory's counts or rows are those of the history that it has joined. Safe on any loop. */
    long sharedThrough(long owner) {
        return partings.stream()
                .mapToLong(era -> era.safe().getOrDefault(owner, Long.MAX_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /**
     * Takes the map that this run has joined at.
     *
     * @param inUseSince a version since which the node has used no other directory
     * @param logs the groups of which the directory has a log
     */
    void join(ClusterMap map, long inUseSince, List<String> logs) {
        firstVersion = Math.min(firstVersion, inUseSince);
        if (found == null) {
            return;
        }
        partings = found.partings(map.eras());
        if (!found.hasLeft(map.eras()) || found.isOlderThan(map.eras())) {
            strays = found.strays().stream().filter(logs::contains).toList();
        } else {
            // What was moved to it or from it in its own history, this one may know nothing of.
            List<String> placed = map.groupsOn(self);
            strays = logs.stream().filter(group -> !placed.contains(group)).toList();
            firstVersion = inUseSince;
        }
    }

    /** Takes each state from the one that this run joined at. */
    void follow(ControlState state) {
        unwritten = state;
        write();
    }

    private void write() {
        if (resting || unwritten == null) {
            return;
        }
        resting = true;
        // A state that has come from nodes of a history that is being given up does not list this process.
        byte[] content = CODEC.encode(
                Provenance.of(unwritten, firstVersion, strays, self).askingAs(askingAs));
        long era = Era.lastIdOf(unwritten.map().eras());
        unwritten = null;
        Loop loop = platform.mainLoop();
        loop.when(CheckedFile.write(platform.disk(), FILE, FORMAT_VERSION, content), _ -> {
            storedEra = era;
            loop.schedule(WRITE_GAP_MS, () -> {
                resting = false;
                write();
            });
        });
    }
}
