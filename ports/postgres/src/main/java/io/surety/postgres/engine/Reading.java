package io.surety.postgres.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.link.ResultSource;
import io.surety.postgres.link.ResultSource.Task;
import io.surety.postgres.link.Slice;
import io.surety.postgres.link.TaskTable;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.Iterator;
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

/** What one query reads. Each task ends for it at the result that was newest when it first looked. */
public final class Reading implements AutoCloseable {
    /** Each is a subscription at the node, and DuckDB does not say when a LIMIT has ended one. */
    private static final int MAX_OPEN = 32;

    private static final Pattern WINDOW_END = Pattern.compile("\"window_end\":(-?\\d+)");

    private final ResultSource source;
    private final Map<String, OptionalLong> withRows = new HashMap<>();
    private final Map<String, Long> oldest = new HashMap<>();
    private final Map<String, Task> tasks = new HashMap<>();
    private final Map<String, List<Slice>> slices = new HashMap<>();
    private final Set<ResultSource.Lines> open = ConcurrentHashMap.newKeySet();
    private volatile @Nullable SqlFailure stopped;

    public Reading(ResultSource source) {
        this.source = source;
    }

    List<TaskTable> tables() {
        return source.tables();
    }

    private Task task(TaskTable table) {
        return tasks.computeIfAbsent(table.name(), _ -> source.find(table));
    }

    /** The window_end of the newest of a task's retained results that has rows. */
    OptionalLong newestWithRows(TaskTable table) {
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

    /** The window_end of the first rows that every scan with no start has read. */
    OptionalLong oldestRead(String task) {
        Long time = oldest.get(task);
        return time == null ? OptionalLong.empty() : OptionalLong.of(time);
    }

    /** The newest window_end of any task that it reads. */
    long newest() {
        return tasks.values().stream()
                .mapToLong(Task::newest)
                .filter(last -> last != ResultSource.NONE)
                .max()
                .orElse(0);
    }

    /** Settles what every scan of a table reads. */
    void want(TaskTable table, List<Box> boxes) {
        long last = task(table).newest();
        slices.put(table.name(), last == ResultSource.NONE ? List.of() : Box.cover(boxes, table, last));
    }

    /** Refuses a range that is no longer retained. For an unclear one that may not be, it returns the refusal. */
    Optional<SqlFailure> doubt(TaskTable table, List<Box> boxes) {
        Task task = task(table);
        // With no start, a range is of whatever is retained, so long as its end is.
        long needed = boxes.stream()
                .mapToLong(box -> box.from() == Slice.OLDEST ? box.until() : box.from())
                .min()
                .orElse(Long.MAX_VALUE);
        try {
            // What was read may have expired since.
            if (needed < oldestRead(table.name()).orElse(task.newest())) {
                source.requireRetained(task, needed);
            }
            return Optional.empty();
        } catch (SqlFailure failure) {
            if (needed != Box.UNCLEAR.from() || failure.state() != SqlState.GONE) {
                throw failure;
            }
            return Optional.of(SqlState.GONE.because(
                    "add a start like window_end >= '...', with no cast or subquery, since " + failure.detail()));
        }
    }

    Supplier<byte[]> lines(TaskTable table) {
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
                    if (piece.length > 0) {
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
                awaitsOldest = slice.from() == Slice.OLDEST;
                return source.read(task, slice);
            }
        };
    }

    /** Any thread may call it. The first cause stands. */
    public synchronized void stop(SqlFailure cause) {
        stopped = Objects.requireNonNullElse(stopped, cause);
        close();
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
