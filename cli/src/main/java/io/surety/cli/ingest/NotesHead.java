package io.surety.cli.ingest;

import io.surety.api.ClockState;
import io.surety.cli.ingest.LoadNotes.Period;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start of one load's {@link LoadNotes}.
 *
 * @param fromMs the clock when the load began, or Long.MIN_VALUE if it had not started
 * @param confirmed the last position that the cluster has said that it recorded
 * @param unanswered the times of rows that it may have saved without noting them
 * @param before the loads that the cluster named when it began. Any history that has this load has those too.
 */
record NotesHead(long id, long fromMs, long confirmed, Period unanswered, List<ClockState.Load> before) {
    private static final int FIXED_BYTES = 5 * Long.BYTES + Integer.BYTES;
    private static final int LOAD_BYTES = 4 * Long.BYTES + 1;

    /** Null if it was not written whole. */
    static @Nullable NotesHead read(FileChannel file) throws IOException {
        if (file.size() < FIXED_BYTES) {
            return null;
        }
        ByteBuffer in = LoadNotes.read(file, 0, FIXED_BYTES);
        int count = in.getInt();
        if (count < 0 || count > Short.MAX_VALUE || file.size() < FIXED_BYTES + LOAD_BYTES * count) {
            return null;
        }
        List<ClockState.Load> before = new ArrayList<>();
        for (ByteBuffer loads = LoadNotes.read(file, FIXED_BYTES, LOAD_BYTES * count); loads.hasRemaining(); ) {
            before.add(new ClockState.Load(
                    loads.getLong(), loads.getLong(), loads.getLong(), loads.getLong(), loads.get() != 0));
        }
        return new NotesHead(in.getLong(), in.getLong(), in.getLong(), new Period(in.getLong(), in.getLong()), before);
    }

    NotesHead with(long newConfirmed, Period newUnanswered) {
        return new NotesHead(id, fromMs, newConfirmed, newUnanswered, before);
    }

    int bytes() {
        return FIXED_BYTES + LOAD_BYTES * before.size();
    }

    ByteBuffer encode() {
        ByteBuffer out = ByteBuffer.allocate(bytes())
                .putInt(before.size())
                .putLong(id)
                .putLong(fromMs)
                .putLong(confirmed)
                .putLong(unanswered.firstMs())
                .putLong(unanswered.lastMs());
        before.forEach(load -> out.putLong(load.id())
                .putLong(load.position())
                .putLong(load.nowMs())
                .putLong(load.closed())
                .put((byte) (load.interrupted() ? 1 : 0)));
        return out;
    }
}
