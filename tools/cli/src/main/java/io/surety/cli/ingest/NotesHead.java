package io.surety.cli.ingest;

import io.surety.api.ClockState;
import io.surety.cli.ingest.LoadNotes.Period;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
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
    private static final int FIXED_BYTES = 6 * Long.BYTES + 2 * Integer.BYTES;
    private static final int READ_BYTES = 1 << 20;
    private static final int LOAD_BYTES = 4 * Long.BYTES + 1;

    /** Null if it, or a batch that was noted before it, is damaged or was not written whole. */
    static @Nullable NotesHead read(FileChannel file) throws IOException {
        if (file.size() < FIXED_BYTES) {
            return null;
        }
        int count = LoadNotes.read(file, 0, Integer.BYTES).getInt();
        if (count < 0 || count > Short.MAX_VALUE || file.size() < FIXED_BYTES + LOAD_BYTES * count) {
            return null;
        }
        ByteBuffer in =
                LoadNotes.read(file, 0, FIXED_BYTES + LOAD_BYTES * count).position(Integer.BYTES);
        List<ClockState.Load> before = new ArrayList<>();
        while (before.size() < count) {
            before.add(new ClockState.Load(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.get() != 0));
        }
        NotesHead head =
                new NotesHead(in.getLong(), in.getLong(), in.getLong(), new Period(in.getLong(), in.getLong()), before);
        long endBytes = in.getLong();
        if (endBytes > file.size()) {
            return null;
        }
        CRC32C batches = new CRC32C();
        for (long at = head.bytes(); at < endBytes; at += READ_BYTES) {
            batches.update(LoadNotes.read(file, at, (int) Math.min(READ_BYTES, endBytes - at)));
        }
        return checksum(in, batches) == in.getInt() ? head : null;
    }

    /** Of the head up to the buffer's position, and of the batches. */
    private static int checksum(ByteBuffer head, CRC32C batches) {
        CRC32C own = new CRC32C();
        own.update(head.slice(0, head.position()));
        return (int) (own.getValue() ^ batches.getValue());
    }

    NotesHead with(long newConfirmed, Period newUnanswered) {
        return new NotesHead(id, fromMs, newConfirmed, newUnanswered, before);
    }

    int bytes() {
        return FIXED_BYTES + LOAD_BYTES * before.size();
    }

    /** @param batches the checksum of the file's batches, which end at {@code endBytes} */
    ByteBuffer encode(long endBytes, CRC32C batches) {
        ByteBuffer out = ByteBuffer.allocate(bytes()).putInt(before.size());
        before.forEach(load -> out.putLong(load.id())
                .putLong(load.position())
                .putLong(load.nowMs())
                .putLong(load.closed())
                .put((byte) (load.interrupted() ? 1 : 0)));
        out.putLong(id)
                .putLong(fromMs)
                .putLong(confirmed)
                .putLong(unanswered.firstMs())
                .putLong(unanswered.lastMs())
                .putLong(endBytes);
        return out.putInt(checksum(out, batches));
    }
}
