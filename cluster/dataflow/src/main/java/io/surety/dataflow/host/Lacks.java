package io.surety.dataflow.host;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What work on this node waits for, in heap, disk or keys. The controller finds the tasks that it holds up. Any loop may call. */
public final class Lacks {
    /** Begins each cause that is a want of heap. */
    public static final String HEAP = "heap: ";

    /** Replaced whole at each change, so that no loop waits for another. */
    private final AtomicReference<Map<Note, String>> causes = new AtomicReference<>(new LinkedHashMap<>());

    /** Takes the id of the task, counts, vertex or stream that the work is for. */
    public Note note(long ownerId) {
        return new Note(ownerId);
    }

    /** Each owner's oldest. */
    public SortedMap<Long, String> byOwner() {
        SortedMap<Long, String> oldest = new TreeMap<>();
        causes.get().forEach((note, cause) -> oldest.putIfAbsent(note.ownerId, cause));
        return oldest;
    }

    /** Where one piece of work says what it lacks. Used on its loop. */
    public final class Note {
        private final long ownerId;
        private @Nullable String noted;

        private Note(long ownerId) {
            this.ownerId = ownerId;
        }

        /** Takes words that can follow "waiting for", or null once the work goes on or is gone. */
        public void set(@Nullable String cause) {
            if (!Objects.equals(noted, cause)) {
                noted = cause;
                causes.updateAndGet(before -> {
                    Map<Note, String> after = new LinkedHashMap<>(before);
                    after.compute(this, (_, _) -> cause);
                    return after;
                });
            }
        }

        public boolean isSet() {
            return noted != null;
        }
    }
}
