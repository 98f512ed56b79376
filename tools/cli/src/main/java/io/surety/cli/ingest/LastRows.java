package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The rows that a replay has saved since the cluster last recorded its position. If it is killed and all nodes restart,
 * nothing says that their disks still have these. The next replay sends them again before its clock can close them.
 *
 * <p>Each batch has its length, its checksum and its number of columns in front. Losing the file loses no data.
 */
record LastRows(Path file) {
    private static final int HEAD_BYTES = 3 * Integer.BYTES;

    LastRows(Path directory, long loadId) {
        this(directory.resolve(loadId + ".last"));
    }

    void add(Batch saved) throws IOException {
        if (saved.size() == 0) {
            return;
        }
        byte[] rows = saved.encode();
        ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + rows.length)
                .putInt(rows.length)
                .putInt(checksum(rows))
                .putInt(saved.readings.schema().columns().size())
                .put(rows);
        Files.write(file, out.array(), CREATE, APPEND);
    }

    void clear() throws IOException {
        Files.deleteIfExists(file);
    }

    /**
     * Settles those of the loads that the cluster names, and returns the clock as it then stands. A restored
     * cluster has another directory, so rows that a restore gave up stay so.
     */
    static ClockState settleAll(
            ClockState clock, StreamSchema schema, Destination destination, Replay.Settings settings)
            throws IOException, InterruptedException {
        ClockState latest = clock;
        for (ClockState.Load load : clock.loads()) {
            LastRows rows = new LastRows(settings.notesDirectory(), load.id());
            if (Files.isRegularFile(rows.file)) {
                latest = rows.sendAgain(latest, schema, destination, settings);
            }
        }
        return latest;
    }

    /** As a load of their own, whose notes the cluster vouches for. */
    private ClockState sendAgain(
            ClockState clock, StreamSchema schema, Destination destination, Replay.Settings settings)
            throws IOException, InterruptedException {
        ClockState[] latest = {clock};
        try (LoadNotes notes = new LoadNotes(settings.notesDirectory(), clock, settings.messages());
                DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (Batch batch = next(in, schema); batch.size() > 0; batch = next(in, schema)) {
                notes.sending(batch);
                notes.add(batch, InFlight.await(destination.send(batch.readings)));
            }
            notes.record(load -> latest[0] = destination.moveClock(new ClockMove(null, null, load)));
        }
        clear();
        return latest[0];
    }

    /** Empty at the end, at damage, and if the stream has gained a column since. */
    private static Batch next(DataInputStream in, StreamSchema schema) throws IOException {
        ByteBuffer head = ByteBuffer.wrap(in.readNBytes(HEAD_BYTES));
        if (head.remaining() == HEAD_BYTES) {
            byte[] rows = in.readNBytes(Math.max(0, head.getInt()));
            if (rows.length > 0
                    && head.getInt() == checksum(rows)
                    && head.getInt() == schema.columns().size()) {
                return new Batch(schema, new ByteReader(rows));
            }
        }
        return new Batch(schema);
    }

    private static int checksum(byte[] bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return (int) sum.getValue();
    }
}
