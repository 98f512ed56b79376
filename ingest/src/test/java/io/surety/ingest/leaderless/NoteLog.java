package io.surety.ingest.leaderless;

import io.surety.platform.DiskFile;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** One file of notes, with group commit. It is never trimmed. */
final class NoteLog {
    private static final int HEADER_BYTES = 8;

    private final Loop loop;
    private final DiskFile file;
    private final List<Runnable> waiting = new ArrayList<>();
    private boolean dirty = true;
    private boolean forcing;

    NoteLog(Platform platform, Consumer<Note> replay) {
        loop = platform.mainLoop();
        file = platform.disk().open("notes");
        byte[] all = new byte[(int) file.size()];
        file.read(0, all, 0, all.length);
        ByteReader in = new ByteReader(all);
        int end = 0;
        while (in.remaining() >= HEADER_BYTES) {
            int length = in.getInt();
            int hash = in.getInt();
            byte[] note = length > 0 && length <= in.remaining() ? in.getRaw(length) : null;
            if (note == null || Arrays.hashCode(note) != hash) {
                break;
            }
            replay.accept(Note.decode(note));
            end += HEADER_BYTES + length;
        }
        file.truncate(end);
    }

    void append(Note note) {
        byte[] bytes = note.encode();
        byte[] record = new ByteWriter()
                .putInt(bytes.length)
                .putInt(Arrays.hashCode(bytes))
                .putRaw(bytes, 0, bytes.length)
                .toBytes();
        file.write(file.size(), record, 0, record.length);
        dirty = true;
    }

    void onceForced(Runnable task) {
        waiting.add(task);
        force();
    }

    private void force() {
        if (forcing || waiting.isEmpty()) {
            return;
        }
        List<Runnable> covered = List.copyOf(waiting);
        waiting.clear();
        if (!dirty) {
            covered.forEach(Runnable::run);
            return;
        }
        dirty = false;
        forcing = true;
        loop.when(file.force(), _ -> {
            forcing = false;
            covered.forEach(Runnable::run);
            force();
        });
    }
}
