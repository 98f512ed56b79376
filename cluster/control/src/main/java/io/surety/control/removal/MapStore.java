package io.surety.control.removal;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.control.catalog.ControlState;
import io.surety.control.patch.StateChange;
import io.surety.mesh.Codec;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.storage.CheckedFile;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores a {@link MapFile}'s content as one whole file and the changes since, so that a node's writes follow what changed.
 * Each change is a small file of its own, since only replacing a file never blocks. One write at a time, on one loop.
 */
final class MapStore {
    private static final String FILE = "map";
    private static final String CHANGES = "map-changes/";
    private static final int FORMAT_VERSION = 3;

    /** Its order names no emptied nodes. */
    private static final int OLDEST_VERSION = 1;

    private static final int FIRST_WITH_LEVEL = 3;

    private static final int MOST_CHANGES = 128;
    private static final Codec<Whole> WHOLE = Codec.json(Whole.class);
    private static final Codec<Whole> EARLIER = Codec.jsonBeforeLevels(Whole.class);
    private static final Codec<Change> CHANGE = Codec.json(Change.class);

    /** @param edition random, and repeated in its changes. Those of earlier editions are left until they are overwritten. */
    private record Whole(
            @Nullable ControlState state,
            @Nullable Order accepted,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long edition) {}

    private record Change(long edition, StateChange change) {}

    private final Disk disk;
    private @Nullable Whole written;
    private int changes;

    /** Changes may cost as much as the whole did. Then it is written again. */
    private long bytesLeft;

    MapStore(Disk disk) {
        this.disk = disk;
    }

    /** A damaged change ends the state there, as a crash before its write would have. */
    static MapFile.Content read(Disk disk) {
        CheckedFile.Versioned stored = CheckedFile.read(disk, FILE, OLDEST_VERSION, FORMAT_VERSION);
        Whole whole = stored == null
                ? new Whole(null, null, 0)
                : (stored.version() < FIRST_WITH_LEVEL ? EARLIER : WHOLE).decode(stored.content());
        ControlState state = whole.state;
        for (int number = 0; state != null && number < MOST_CHANGES; number++) {
            byte[] bytes = CheckedFile.read(disk, CHANGES + number, FORMAT_VERSION);
            Change next = bytes == null ? null : CHANGE.decode(bytes);
            if (next == null || next.edition != whole.edition) {
                break;
            }
            state = state.apply(next.change.after(state.map()));
        }
        return new MapFile.Content(state, whole.accepted);
    }

    /** @param edition to use if it is written whole, as it always is at first and when the order changes */
    CompletableFuture<Void> write(MapFile.Content content, long edition) {
        Whole before = written;
        ControlState state = content.state();
        if (before != null
                && before.state != null
                && state != null
                && Objects.equals(before.accepted, content.accepted())
                && changes < MOST_CHANGES) {
            byte[] change = CHANGE.encode(new Change(before.edition, StateChange.between(before.state.map(), state)));
            bytesLeft -= Math.max(change.length, DiskFile.PAGE_BYTES);
            if (bytesLeft >= 0) {
                written = new Whole(state, before.accepted, before.edition);
                return CheckedFile.write(disk, CHANGES + changes++, FORMAT_VERSION, change);
            }
        }
        written = new Whole(state, content.accepted(), edition);
        byte[] whole = WHOLE.encode(written);
        changes = 0;
        bytesLeft = whole.length;
        return CheckedFile.write(disk, FILE, FORMAT_VERSION, whole);
    }
}
