package io.surety.cluster.control;

import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.net.Codec;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.CheckedFile;
import org.jspecify.annotations.Nullable;

/** Keeps this directory's {@link Provenance} up to date. Used on the main loop. */
final class ProvenanceFile {
    static final String FILE = "provenance";
    private static final int FORMAT_VERSION = 1;
    private static final Codec<Provenance> CODEC = Codec.json(Provenance.class);
    private static final long WRITE_GAP_MS = 1_000;

    private final Platform platform;
    private final String self;
    private @Nullable Provenance found;
    private long firstVersion = Long.MAX_VALUE;
    private @Nullable ControlState unwritten;
    private boolean resting;
    private long askingAs;

    ProvenanceFile(Platform platform, String self) {
        this.platform = platform;
        this.self = self;
        load();
    }

    void load() {
        byte[] stored = CheckedFile.read(platform.disk(), FILE, FORMAT_VERSION);
        found = stored == null ? null : CODEC.decode(stored);
        firstVersion = found == null ? Long.MAX_VALUE : found.firstVersion();
    }

    /** What earlier runs left. Null for an empty directory, or one of an earlier release. */
    @Nullable
    Provenance found() {
        return found;
    }

    /** Whether the disk says that this generation asks to join from it. If not, it soon will. */
    boolean store(long generation) {
        if (found == null || found.asked().contains(generation)) {
            return true;
        }
        if (askingAs != generation) {
            askingAs = generation;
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

    /** Takes each state from the one that this run joined at, and a version since which the node has used no other directory. */
    void follow(ControlState state, long inUseSince) {
        firstVersion = Math.min(firstVersion, inUseSince);
        unwritten = state;
        write();
    }

    private void write() {
        if (resting || unwritten == null) {
            return;
        }
        resting = true;
        byte[] content = CODEC.encode(Provenance.of(unwritten, firstVersion, self));
        unwritten = null;
        Loop loop = platform.mainLoop();
        loop.when(
                CheckedFile.write(platform.disk(), FILE, FORMAT_VERSION, content),
                _ -> loop.schedule(WRITE_GAP_MS, () -> {
                    resting = false;
                    write();
                }));
    }
}
