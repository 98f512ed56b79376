package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.cli.ingest.LoadNotes.Head;
import io.surety.cli.ingest.LoadNotes.Period;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the {@link LoadNotes} of one stream on this machine. Rows are looked up in order of time, so it holds few. */
final class EarlierLoads {
    /** A noted batch that has yet to be read. */
    private record Place(Path file, long position, Period times, int rows) {
        long end() {
            return position + LoadNotes.BATCH_HEAD_BYTES + (long) Long.BYTES * rows;
        }
    }

    private record Held(long lastMs, long[] digests) {}

    private final StreamSchema schema;
    private final List<Period> driven = new ArrayList<>();
    private final List<Period> unanswered = new ArrayList<>();
    private final PriorityQueue<Place> next =
            new PriorityQueue<>(Comparator.comparingLong(place -> place.times.firstMs()));
    private final PriorityQueue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::lastMs));

    /** Up to which time each held digest is believed. A batch that was cut has digests of rows past its last time. */
    private final Long2LongOpenHashMap believedThroughMs = new Long2LongOpenHashMap();

    /** @param clockMs the stream's, or Long.MIN_VALUE if it has not started */
    EarlierLoads(Path directory, StreamSchema schema, long clockMs) throws IOException {
        this.schema = schema;
        List<Period> moves = new ArrayList<>();
        if (Files.isDirectory(directory)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + LoadNotes.SUFFIX)) {
                for (Path file : files) {
                    open(file, clockMs, moves);
                }
            }
        }
        moves.sort(Comparator.comparingLong(Period::firstMs));
        for (Period move : moves) {
            Period before = !driven.isEmpty() && driven.getLast().contains(move.firstMs()) ? driven.removeLast() : move;
            driven.add(new Period(before.firstMs(), Math.max(before.lastMs(), move.lastMs())));
        }
    }

    private void open(Path file, long clockMs, List<Period> moves) throws IOException {
        try (FileChannel in = FileChannel.open(file)) {
            if (in.size() < LoadNotes.HEAD_BYTES) {
                return;
            }
            Head head = Head.read(read(in, 0, LoadNotes.HEAD_BYTES));
            if (clockMs == Long.MIN_VALUE || head.driven().firstMs() > clockMs) {
                // The cluster has gone back to before that load began.
                Files.delete(file);
                return;
            } else if (head.driven().lastMs() > clockMs) {
                head = cutBack(file, head, clockMs);
            }
            moves.add(head.driven());
            if (!head.unanswered().equals(Period.NONE)) {
                unanswered.add(head.unanswered());
            }
            queue(firstToReach(Long.MIN_VALUE, file, in, LoadNotes.HEAD_BYTES));
        }
    }

    /**
     * A clock that is behind a load's has gone back to a backup, or the load ended as it moved it. So its rows of open
     * seconds are in doubt. That is written down, since nothing will show it once the clock has passed them.
     */
    private Head cutBack(Path file, Head head, long clockMs) throws IOException {
        try (FileChannel notes = FileChannel.open(file, READ, WRITE)) {
            long openFromMs = schema.closedThrough(clockMs) * 1000;
            Place first = firstToReach(openFromMs, file, notes, LoadNotes.HEAD_BYTES);
            Period doubt = head.unanswered();
            for (Place place = first; place != null; place = firstToReach(Long.MIN_VALUE, file, notes, place.end())) {
                doubt = doubt.spanning(new Period(Math.max(openFromMs, place.times.firstMs()), place.times.lastMs()));
            }
            // The old clock stays until the rows have gone, so that a cut that is interrupted is made again.
            notes.write(new Head(head.driven(), doubt).encode().flip(), 0);
            if (first != null && first.times.firstMs() < openFromMs) {
                // A digest does not show its time, so all of this batch's stay, and its last time is moved back.
                notes.write(ByteBuffer.allocate(Long.BYTES).putLong(0, openFromMs - 1), first.position + Long.BYTES);
                notes.truncate(first.end());
            } else if (first != null) {
                notes.truncate(first.position);
            }
            Head cut = new Head(new Period(head.driven().firstMs(), clockMs), doubt);
            notes.write(cut.encode().flip(), 0);
            return cut;
        }
    }

    /** Gives the times and the size of each noted batch that has rows after a time. Call it before {@link #find}. */
    void forEachBatchAfter(long timeMs, ObjIntConsumer<Period> action) throws IOException {
        for (Place first : next) {
            try (FileChannel in = FileChannel.open(first.file)) {
                Place place = firstToReach(timeMs + 1, first.file, in, first.position);
                while (place != null) {
                    action.accept(place.times, place.rows);
                    place = firstToReach(timeMs + 1, first.file, in, place.end());
                }
            }
        }
    }

    /** What sending a row again would give, if the stream remembered it; null if it is not noted. */
    @Nullable
    Verdict find(Batch batch, int row) throws IOException {
        long timeMs = batch.timeMs(row);
        turnTo(timeMs);
        long digest = LoadNotes.digest(batch, row);
        return believes(digest, timeMs)
                ? Verdict.DUPLICATE
                : believes(digest | LoadNotes.CONFLICT, timeMs) ? Verdict.CONFLICT : null;
    }

    private boolean believes(long digest, long timeMs) {
        return timeMs <= believedThroughMs.getOrDefault(digest, Long.MIN_VALUE);
    }

    /** Whether these loads had the clock for as long as a row of this time could be saved, and noted all that they saved. */
    boolean accountFor(long timeMs) {
        return unanswered.stream().noneMatch(period -> period.contains(timeMs))
                && driven.stream()
                        .anyMatch(period -> period.firstMs() + schema.aheadMs() < timeMs
                                && StreamSchema.slideOf(timeMs) <= schema.closedThrough(period.lastMs()));
    }

    private void turnTo(long timeMs) throws IOException {
        while (!held.isEmpty() && held.element().lastMs < timeMs) {
            Held passed = held.remove();
            Arrays.stream(passed.digests).forEach(digest -> believedThroughMs.remove(digest, passed.lastMs));
        }
        while (!next.isEmpty() && next.element().times.firstMs() <= timeMs) {
            Place place = next.remove();
            try (FileChannel in = FileChannel.open(place.file)) {
                long[] noted = new long[place.rows];
                read(in, place.position + LoadNotes.BATCH_HEAD_BYTES, Long.BYTES * place.rows)
                        .asLongBuffer()
                        .get(noted);
                held.add(new Held(place.times.lastMs(), noted));
                Arrays.stream(noted)
                        .forEach(digest -> believedThroughMs.mergeLong(digest, place.times.lastMs(), Math::max));
                queue(firstToReach(timeMs, place.file, in, place.end()));
            }
        }
    }

    private void queue(@Nullable Place place) {
        if (place != null) {
            next.add(place);
        }
    }

    /** A load that was ended as it wrote leaves part of a batch, and its head then says that those rows are in doubt. */
    private static @Nullable Place firstToReach(long timeMs, Path file, FileChannel in, long from) throws IOException {
        for (long position = from, size = in.size(); position + LoadNotes.BATCH_HEAD_BYTES <= size; ) {
            ByteBuffer head = read(in, position, LoadNotes.BATCH_HEAD_BYTES);
            Place place = new Place(file, position, new Period(head.getLong(), head.getLong()), head.getInt());
            if (place.rows < 1 || place.rows > ReadingBatch.MAX_ROWS || place.end() > size) {
                return null;
            } else if (place.times.lastMs() >= timeMs) {
                return place;
            }
            position = place.end();
        }
        return null;
    }

    private static ByteBuffer read(FileChannel in, long position, int bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(bytes);
        while (buffer.hasRemaining()) {
            if (in.read(buffer, position + buffer.position()) < 0) {
                throw new IOException("the notes of an earlier load have just been cut short");
            }
        }
        return buffer.flip();
    }
}
