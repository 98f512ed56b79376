package io.surety.cli.ingest;

import io.surety.cli.ingest.LoadNotes.Period;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@link LoadNotes} of one stream on this machine. Rows are looked up in order of time, so it holds few. */
final class EarlierLoads {
    /** A noted batch that has yet to be read. */
    private record Place(Belief notes, long position, Period times, int rows) {
        long end() {
            return position + LoadNotes.BATCH_HEAD_BYTES + (long) Long.BYTES * rows;
        }
    }

    private record Held(long lastMs, long[] digests) {}

    private final StreamSchema schema;
    private final List<Belief.Drive> driven = new ArrayList<>();
    private final List<Period> doubts = new ArrayList<>();
    private final PriorityQueue<Place> next =
            new PriorityQueue<>(Comparator.comparingLong(place -> place.times.firstMs()));
    private final PriorityQueue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::lastMs));

    /** For each held digest, the last time of the latest batch that has it. */
    private final Long2LongOpenHashMap digests = new Long2LongOpenHashMap();

    EarlierLoads(List<Belief> beliefs, StreamSchema schema) throws IOException {
        this.schema = schema;
        for (Belief notes : beliefs) {
            open(notes);
        }
        beliefs.stream()
                .flatMap(notes -> Stream.ofNullable(notes.driven()))
                .sorted(Comparator.comparingLong(drive -> drive.clock().firstMs()))
                .forEach(this::addDriven);
    }

    private void addDriven(Belief.Drive next) {
        Belief.Drive before = !driven.isEmpty()
                        && driven.getLast().clock().contains(next.clock().firstMs())
                ? driven.removeLast()
                : next;
        driven.add(new Belief.Drive(before.clock().spanning(next.clock()), Math.max(before.closed(), next.closed())));
    }

    private void open(Belief notes) throws IOException {
        try (FileChannel in = FileChannel.open(notes.file())) {
            queue(firstToReach(Long.MIN_VALUE, notes, in, notes.firstBytes()));
            Period doubt = notes.unanswered();
            Place place = firstToReach(
                    Long.MIN_VALUE, notes, in, Math.clamp(notes.believedBytes(), notes.firstBytes(), in.size()));
            for (; place != null; place = firstToReach(Long.MIN_VALUE, notes, in, place.end())) {
                doubt = doubt.spanning(place.times);
            }
            if (!doubt.equals(Period.NONE)) {
                doubts.add(doubt);
            }
        }
    }

    /** What sending a row again would give, if the stream remembered it; null if it is not noted. */
    @Nullable
    Verdict find(Batch batch, int row) throws IOException {
        long timeMs = batch.timeMs(row);
        turnTo(timeMs);
        long digest = LoadNotes.digest(batch, row);
        return digests.containsKey(digest)
                ? Verdict.DUPLICATE
                : digests.containsKey(digest | LoadNotes.CONFLICT) ? Verdict.CONFLICT : null;
    }

    /** Whether these loads had the clock for as long as a row of this time could be saved, and noted all that they saved. */
    boolean accountFor(long timeMs) {
        return doubts.stream().noneMatch(period -> period.contains(timeMs))
                && driven.stream()
                        .anyMatch(drive -> drive.clock().firstMs() + schema.aheadMs() < timeMs
                                && StreamSchema.slideOf(timeMs) <= drive.closed());
    }

    private void turnTo(long timeMs) throws IOException {
        while (!held.isEmpty() && held.element().lastMs < timeMs) {
            Held passed = held.remove();
            Arrays.stream(passed.digests).forEach(digest -> digests.remove(digest, passed.lastMs));
        }
        while (!next.isEmpty() && next.element().times.firstMs() <= timeMs) {
            Place place = next.remove();
            try (FileChannel in = FileChannel.open(place.notes.file())) {
                long[] noted = new long[place.rows];
                LoadNotes.read(in, place.position + LoadNotes.BATCH_HEAD_BYTES, Long.BYTES * place.rows)
                        .asLongBuffer()
                        .get(noted);
                held.add(new Held(place.times.lastMs(), noted));
                Arrays.stream(noted).forEach(digest -> digests.mergeLong(digest, place.times.lastMs(), Math::max));
                queue(firstToReach(timeMs, place.notes, in, place.end()));
            }
        }
    }

    private void queue(@Nullable Place place) {
        if (place != null && place.end() <= place.notes.believedBytes()) {
            next.add(place);
        }
    }

    /** A load that was ended as it wrote leaves part of a batch, and its head then says that those rows are in doubt. */
    private static @Nullable Place firstToReach(long timeMs, Belief notes, FileChannel in, long from)
            throws IOException {
        for (long position = from, size = in.size(); position + LoadNotes.BATCH_HEAD_BYTES <= size; ) {
            ByteBuffer head = LoadNotes.read(in, position, LoadNotes.BATCH_HEAD_BYTES);
            Place place = new Place(notes, position, new Period(head.getLong(), head.getLong()), head.getInt());
            if (place.rows < 1 || place.rows > ReadingBatch.MAX_ROWS || place.end() > size) {
                return null;
            } else if (place.times.lastMs() >= timeMs) {
                return place;
            }
            position = place.end();
        }
        return null;
    }
}
