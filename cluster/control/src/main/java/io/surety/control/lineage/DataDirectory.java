package io.surety.control.lineage;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Token;
import io.surety.mesh.Codec;
import io.surety.mesh.Formation;
import io.surety.mesh.Links;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.storage.CheckedFile;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores this node's {@link Lineage}, and sets its data aside. Used on the main loop. */
final class DataDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String FILE = "lineage";
    private static final int FORMAT_VERSION = 1;
    private static final Codec<Lineage> CODEC = Codec.json(Lineage.class);

    /** What release 0.2 kept instead. */
    private static final String EARLIER_FILE = "provenance";

    private static final int EARLIER_FORMAT_VERSION = 1;
    private static final String SET_ASIDE = "set-aside";
    private static final String HALF_MOVED = SET_ASIDE + "/moving";
    private static final List<String> DATA = List.of(FILE, EARLIER_FILE, "feeds", "kept", "raft");

    private record Earlier(long firstVersion) {}

    private final Links links;
    private final Loop loop;
    private final Disk disk;
    private final Formation formation;
    private @Nullable Lineage lineage;
    private CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);
    private boolean writeIsDue;
    private boolean startedEmpty;
    private boolean moving;
    private int timesSetAside;

    DataDirectory(Links links, Formation formation) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.disk = links.platform().disk();
        this.formation = formation;
        if (disk.list(HALF_MOVED).isEmpty()) {
            read();
        } else {
            moveData();
        }
        startedEmpty = lineage == null || !lineage.hasJoined();
        loop.when(written, _ -> formation.upgraded());
    }

    /** Null while nothing says what history the directory is of. */
    @Nullable
    Lineage lineage() {
        return lineage;
    }

    /** Whether it had never joined when this run began, or has been emptied since. */
    boolean startedEmpty() {
        return startedEmpty;
    }

    /** Whether it is neither being written nor set aside. */
    boolean isAtRest() {
        return written.isDone() && !moving;
    }

    boolean isMoving() {
        return moving;
    }

    /** Completes once all that has been noted so far is durable. */
    CompletableFuture<Boolean> note(Lineage changed) {
        boolean same = changed.equals(lineage);
        lineage = changed;
        if (!same && !writeIsDue) {
            writeIsDue = true;
            CompletableFuture<Boolean> next = new CompletableFuture<>();
            loop.when(written, _ -> {
                writeIsDue = false;
                byte[] content = CODEC.encode(Objects.requireNonNull(lineage));
                loop.when(CheckedFile.write(disk, FILE, FORMAT_VERSION, content), _ -> next.complete(true));
            });
            written = next;
        }
        return written.copy();
    }

    CompletableFuture<Boolean> note(ControlState state) {
        return note(
                Objects.requireNonNull(lineage).seeing(Lineage.Seen.of(state.map(), state.version(), links.self())));
    }

    /** Moves the data to a folder that nothing reads or deletes, so that the node is refilled as an empty one. */
    void setAside() {
        if (!isAtRest()) {
            return;
        }
        moving = true;
        // Or the emptied directory could pass for one of an earlier release.
        loop.when(formation.update(formation.identity()), _ -> {
            moveData();
            formation.forgetHistory();
            lineage = null;
            startedEmpty = true;
            moving = false;
        });
    }

    private void read() {
        byte[] stored = formation.predatesLineage() ? null : CheckedFile.read(disk, FILE, FORMAT_VERSION);
        if (stored != null) {
            lineage = CODEC.decode(stored);
            disk.delete(EARLIER_FILE);
        } else if (formation.predatesLineage()) {
            byte[] earlier = CheckedFile.read(disk, EARLIER_FILE, EARLIER_FORMAT_VERSION);
            var _ = note(Lineage.beginning(Token.NONE, false)
                    .inUseSince(
                            earlier == null
                                    ? 0
                                    : Codec.jsonBeforeLevels(Earlier.class).decode(earlier).firstVersion));
        }
    }

    /** If power fails meanwhile, the next start finishes it. */
    private void moveData() {
        String folder = SET_ASIDE + "/" + links.peers().generation().value() + "-" + ++timesSetAside;
        LOG.warn(
                "This directory is not the one that the cluster last had this node on. Its data is moved to {},"
                        + " which may be deleted once `surety status --wait` returns, and the node is refilled from the others",
                folder);
        DATA.forEach(name -> disk.move(name, HALF_MOVED + "/" + name));
        disk.move(HALF_MOVED, folder);
        formation.copyTo(folder);
        links.consensus().reload();
    }
}
