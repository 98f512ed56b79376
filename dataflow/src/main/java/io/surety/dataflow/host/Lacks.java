package io.surety.dataflow.host;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What work on this node waits for, in heap, disk or keys. The controller finds the tasks that it holds up. Any loop may call. */
public final class Lacks {
    private final Map<Note, String> causes = new LinkedHashMap<>();

    /** Takes the id of the task, counts, vertex or stream that the work is for. */
    public Note note(long ownerId) {
        return new Note(ownerId);
    }

    /** Each owner's oldest. */
    public synchronized SortedMap<Long, String> byOwner() {
        SortedMap<Long, String> oldest = new TreeMap<>();
        causes.forEach((note, cause) -> oldest.putIfAbsent(note.ownerId, cause));
        return oldest;
    }

    /** Where one piece of work says what it lacks. Used on its loop. */
    public final class Note {
        private final long ownerId;
        private boolean lacking;

        private Note(long ownerId) {
            this.ownerId = ownerId;
        }

        /** Takes words that can follow "waiting for", or null once the work goes on or is gone. */
        public void set(@Nullable String cause) {
            if (lacking || cause != null) {
                lacking = cause != null;
                synchronized (Lacks.this) {
                    causes.compute(this, (_, _) -> cause);
                }
            }
        }

        public boolean isSet() {
            return lacking;
        }
    }
}
