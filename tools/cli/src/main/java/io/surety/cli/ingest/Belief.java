package io.surety.cli.ingest;

import io.surety.api.ClockState;
import io.surety.cli.ingest.LoadNotes.Period;
import io.surety.protocol.StreamSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How much of one file of {@link LoadNotes} belongs to the history that the cluster has now.
 *
 * @param firstBytes where its batches begin
 * @param believedBytes where those end that are believed. A restore has given up any later ones, or may have.
 * @param driven null unless all that it saved while it had the clock is noted, but for the unanswered rows
 */
record Belief(
        Path file,
        long firstBytes,
        long believedBytes,
        Period unanswered,
        @Nullable Drive driven) {
    private static final String SUFFIX_2 = ".v2";
    private static final int HEAD_BYTES_2 = 4 * Long.BYTES;
    private static final BinaryOperator<ClockState.Load> FURTHER =
            BinaryOperator.maxBy(Comparator.comparingLong(ClockState.Load::position)
                    .thenComparingLong(ClockState.Load::nowMs)
                    .thenComparingLong(ClockState.Load::closed)
                    .thenComparing(ClockState.Load::interrupted));

    /** The times through which loads moved the clock, from Long.MIN_VALUE if they started it, and the slide that this closed. */
    record Drive(Period clock, long closed) {}

    private record Notes(Path file, NotesHead head) {}

    /** Whether the cluster's history says how far it holds. Nothing shows that a restore gave up an older kind's rows. */
    boolean isTied() {
        return !file.toString().endsWith(SUFFIX_2);
    }

    /** A restored cluster has a new id, and so a new directory. The loads that it names may lie in one beside that. */
    static List<Belief> ofAll(Path directory, StreamSchema schema, ClockState clock) throws IOException {
        List<Belief> beliefs = new ArrayList<>();
        Map<Long, Notes> found = new HashMap<>();
        for (Path file : list(directory, Files::isRegularFile)) {
            if (file.toString().endsWith(LoadNotes.SUFFIX)) {
                readHead(file, found);
            } else if (file.toString().endsWith(SUFFIX_2) && Files.size(file) >= HEAD_BYTES_2) {
                addVersion2(beliefs, file, schema, clock.nowMs());
            }
        }
        Map<Long, ClockState.Load> history =
                historyOf(clock, found, list(directory.resolveSibling(""), Files::isDirectory));
        for (Notes notes : found.values()) {
            beliefs.add(of(notes.file, notes.head, history.get(notes.head.id())));
        }
        return beliefs;
    }

    private static List<Path> list(Path directory, Predicate<Path> wanted) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(wanted).toList();
        }
    }

    private static void readHead(Path file, Map<Long, Notes> found) throws IOException {
        try (FileChannel in = FileChannel.open(file)) {
            NotesHead head = NotesHead.read(in);
            if (head != null) {
                found.put(head.id(), new Notes(file, head));
            }
        }
    }

    /** The loads that the cluster names, those that it named to them, and so on. It adds their notes to those found. */
    private static Map<Long, ClockState.Load> historyOf(
            ClockState clock, Map<Long, Notes> found, List<Path> directories) throws IOException {
        Map<Long, ClockState.Load> history = new HashMap<>();
        for (ArrayDeque<ClockState.Load> named = new ArrayDeque<>(clock.loads()); !named.isEmpty(); ) {
            ClockState.Load load = named.remove();
            Notes notes = history.containsKey(load.id()) ? null : find(load.id(), found, directories);
            if (notes != null) {
                named.addAll(notes.head.before());
            }
            history.merge(load.id(), load, FURTHER);
        }
        return history;
    }

    private static @Nullable Notes find(long id, Map<Long, Notes> found, List<Path> directories) throws IOException {
        for (Path directory : directories) {
            Path file = directory.resolve(id + LoadNotes.SUFFIX);
            if (!found.containsKey(id) && Files.isRegularFile(file)) {
                readHead(file, found);
            }
        }
        return found.get(id);
    }

    private static Belief of(Path file, NotesHead head, ClockState.@Nullable Load load) throws IOException {
        if (load == null) {
            return new Belief(file, head.bytes(), 0, head.unanswered(), null);
        }
        // A load that was killed has noted more than the cluster has recorded, and has saved it all.
        boolean wentBack = load.interrupted() || load.position() < head.confirmed();
        long believedBytes = wentBack ? load.position() : Long.MAX_VALUE;
        Drive driven = new Drive(new Period(head.fromMs(), load.nowMs()), load.closed());
        return new Belief(
                file,
                head.bytes(),
                believedBytes,
                head.unanswered(),
                Files.size(file) < load.position() ? null : driven);
    }

    /** The cluster knows nothing of such a load. Only a clock that is behind it shows a restore, and not for long. */
    private static void addVersion2(List<Belief> beliefs, Path file, StreamSchema schema, long clockMs)
            throws IOException {
        ByteBuffer head;
        try (FileChannel in = FileChannel.open(file)) {
            head = LoadNotes.read(in, 0, HEAD_BYTES_2);
        }
        Period clock = new Period(head.getLong(), head.getLong());
        if (clock.lastMs() > clockMs) {
            Files.delete(file);
        } else {
            Drive driven = new Drive(clock, schema.closedThrough(clock.lastMs()));
            beliefs.add(
                    new Belief(file, HEAD_BYTES_2, Long.MAX_VALUE, new Period(head.getLong(), head.getLong()), driven));
        }
    }
}
