package io.surety.postgres.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.link.ResultSource;
import io.surety.postgres.link.ResultSource.Task;
import io.surety.postgres.link.Slice;
import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.time.Instant;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What one query reads. Each table ends for it at the result, or closed second, that was newest when it first looked. */
public final class Reading implements AutoCloseable {
    /** Each is a subscription at the node, and DuckDB does not say when a LIMIT has ended one. */
    private static final int MAX_OPEN = 32;

    private static final Pattern WINDOW_END = Pattern.compile("\"window_end\":(-?\\d+)");

    private final ResultSource source;
    private final Map<String, OptionalLong> withRows = new HashMap<>();
    /** By task, the latest window_end at which a scan has found its first rows. */
    private final Map<String, Long> oldest = new HashMap<>();

    private final Map<String, Task> tasks = new HashMap<>();
    private final Map<String, List<Slice>> slices = new HashMap<>();
    private final Set<ResultSource.Lines> open = ConcurrentHashMap.newKeySet();
    private final Set<String> warnings = new LinkedHashSet<>();
    private volatile @Nullable SqlFailure stopped;

    public Reading(ResultSource source) {
        this.source = source;
    }

    List<SqlTable> tables() {
        return source.tables();
    }

    private Task task(SqlTable table) {
        return tasks.computeIfAbsent(table.name(), _ -> source.find(table));
    }

    /** The window_end of the newest of a task's retained results that has rows. */
    OptionalLong newestWithRows(SqlTable table) {
        Task task = task(table);
        return withRows.computeIfAbsent(table.name(), _ -> {
            OptionalLong newest = lastWithRows(task, task.newest());
            return newest.isPresent() ? newest : lastWithRows(task, Slice.OLDEST);
        });
    }

    private OptionalLong lastWithRows(Task task, long from) {
        Supplier<byte[]> pieces = lines(
                task,
                task.newest() == ResultSource.NONE ? List.of() : List.of(new Slice(from, task.newest(), List.of())));
        OptionalLong last = OptionalLong.empty();
        for (byte[] piece = pieces.get(); piece.length > 0; piece = pieces.get()) {
            for (long time : timesWithRows(piece).toArray()) {
                last = OptionalLong.of(time);
            }
        }
        return last;
    }

    private static LongStream timesWithRows(byte[] piece) {
        return new String(piece, UTF_8)
                .lines()
                .filter(line -> !line.endsWith("\"rows\":[]}"))
                .map(WINDOW_END::matcher)
                .filter(Matcher::find)
                .mapToLong(time -> Long.parseLong(time.group(1)));
    }

    /** The window_end of a task's newest result. */
    OptionalLong newest(SqlTable table) {
        long last = task(table).newest();
        return last == ResultSource.NONE ? OptionalLong.empty() : OptionalLong.of(last);
    }

    /** Settles what every scan of a table reads. */
    void want(SqlTable table, List<Box> boxes) {
        long last = task(table).newest();
        oldest.remove(table.name());
        slices.put(table.name(), last == ResultSource.NONE ? List.of() : Box.cover(boxes, table, last));
    }

    boolean beganAtOldest(SqlTable table) {
        return slices.getOrDefault(table.name(), List.of()).stream().anyMatch(slice -> slice.from() == Slice.OLDEST);
    }

    /** Refuses a stream's range that ends in an open second, since it would give more rows later. */
    void requireEnds(SqlTable table, List<Box> boxes) {
        long newest = task(table).newest();
        if (table.kind() == SqlTable.Kind.STREAM
                && boxes.stream().anyMatch(box -> box.until() != Box.ALL.until() && box.until() > newest)) {
            throw SqlState.STILL_OPEN.because((newest == ResultSource.NONE
                            ? "no second of " + table.name() + " has"
                            : "only the seconds of " + table.name() + " before " + Instant.ofEpochSecond(newest + 1)
                                    + " have")
                    + " closed: give an earlier end, or none");
        }
    }

    /** Refuses a task's start that is no longer retained, unless the scans have read from there. */
    void requireStarts(SqlTable table, List<Box> boxes) {
        Task task = task(table);
        long needed =
                boxes.stream().filter(Box::hasStart).mapToLong(Box::from).min().orElse(Long.MAX_VALUE);
        if (table.kind() == SqlTable.Kind.TASK && needed < oldest.getOrDefault(table.name(), task.newest())) {
            source.requireRetained(task, needed);
        }
    }

    /** Says what a task has lost, if it has lost any results. */
    Optional<String> loss(SqlTable table) {
        try {
            source.requireRetained(task(table), Box.LONG_AGO);
            return Optional.empty();
        } catch (SqlFailure failure) {
            if (failure.state() != SqlState.GONE) {
                throw failure;
            }
            return Optional.of("the oldest results of " + table.name() + " are no longer retained");
        }
    }

    Supplier<byte[]> lines(SqlTable table) {
        return lines(task(table), Objects.requireNonNull(slices.get(table.name()), "the plan did not show this scan"));
    }

    private Supplier<byte[]> lines(Task task, List<Slice> wanted) {
        Iterator<Slice> rest = wanted.iterator();
        return new Supplier<>() {
            private ResultSource.@Nullable Lines current;
            private boolean awaitsOldest;

            @Override
            public byte[] get() {
                while (current != null || rest.hasNext()) {
                    ResultSource.Lines lines = current == null ? begin(rest.next()) : current;
                    current = lines;
                    open.add(lines);
                    if (open.size() > MAX_OPEN) {
                        throw SqlState.TOO_LARGE.because("a query may leave " + MAX_OPEN + " scans unfinished");
                    }
                    requireGoing();
                    byte[] piece = lines.next();
                    if (piece.length > 0 && piece[0] == ResultSource.Lines.WARNING) {
                        warnings.add(new String(piece, 1, piece.length - 1, UTF_8));
                        continue;
                    } else if (piece.length > 0) {
                        if (awaitsOldest) {
                            timesWithRows(piece).findFirst().ifPresent(time -> {
                                awaitsOldest = false;
                                oldest.merge(task.name(), time, Math::max);
                            });
                        }
                        return piece;
                    }
                    lines.close();
                    open.remove(lines);
                    current = null;
                }
                return new byte[0];
            }

            private ResultSource.Lines begin(Slice slice) {
                awaitsOldest = slice.from() == Slice.OLDEST && task.kind() == SqlTable.Kind.TASK;
                return source.read(task, slice);
            }
        };
    }

    /** Any thread may call it. The first cause stands. */
    public synchronized void stop(SqlFailure cause) {
        stopped = Objects.requireNonNullElse(stopped, cause);
        close();
    }

    /** What the client must hear with the answer. */
    public List<String> warnings() {
        return List.copyOf(warnings);
    }

    public boolean isStopped() {
        return stopped != null;
    }

    public void requireGoing() {
        SqlFailure cause = stopped;
        if (cause != null) {
            throw cause;
        }
    }

    @Override
    public void close() {
        open.forEach(ResultSource.Lines::close);
    }
}
