package io.surety.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.link.ResultSource;
import io.surety.postgres.link.Slice;
import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.SqlState;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A hundred results of ten homes, of which the first ten are dropped. A home's load is its number, plus the second in thousandths. */
final class FakeResults implements ResultSource {
    /** 2027-01-15T08:00:00Z. */
    static final long START = 1_800_000_000;

    static final long OLDEST = START + 10;
    static final long NEWEST = START + 99;
    static final SqlTable LOADS = SqlTable.ofTask(
            "loads",
            List.of(
                    new Column("home", ColumnType.BIGINT),
                    new Column("name", ColumnType.VARCHAR),
                    new Column("load", ColumnType.decimal(9, 3)),
                    new Column("share", ColumnType.DOUBLE),
                    new Column("odd", ColumnType.BOOLEAN),
                    new Column("seen", ColumnType.TIMESTAMP)),
            List.of(0, 1));

    /** The same rows, of a task that began with them. */
    static final SqlTable KEPT = SqlTable.ofTask("kept", LOADS.columns(), LOADS.key());

    /** The same rows, and the ten results before them. */
    static final SqlTable OLDER = SqlTable.ofTask("older", LOADS.columns(), LOADS.key());

    /** Its results never come. */
    static final SqlTable STUCK = SqlTable.ofTask("stuck", List.of(), List.of());

    final List<SqlTable> tables = new CopyOnWriteArrayList<>(List.of(LOADS, STUCK));
    final List<String> reads = new CopyOnWriteArrayList<>();
    final AtomicLong taskId = new AtomicLong();
    volatile long lastWithRows = NEWEST;
    /** If not, every task began with the results that it has. */
    volatile boolean hasLostResults = true;

    /** Moves every window_end. */
    volatile long shiftSeconds;

    volatile boolean dropsLines;
    volatile Runnable beforeRead = () -> {};
    final Semaphore stuckReads = new Semaphore(0);

    @Override
    public List<SqlTable> tables() {
        return List.copyOf(tables);
    }

    @Override
    public Task find(SqlTable table) {
        return new Task(table.name(), table.kind(), taskId.get(), NEWEST + shiftSeconds);
    }

    @Override
    public void requireRetained(Task task, long from) {
        if (hasLostResults
                && from < OLDEST + shiftSeconds
                && !List.of(KEPT.name(), OLDER.name()).contains(task.name())) {
            throw SqlState.GONE.because("no longer retained");
        }
    }

    @Override
    public Lines read(Task task, Slice slice) {
        beforeRead.run();
        if (task.kind() != SqlTable.Kind.TASK) {
            return readings(slice);
        }
        if (task.id() != taskId.get()) {
            throw SqlState.NO_TABLE.because("another task has its name");
        } else if (slice.from() != Slice.OLDEST) {
            requireRetained(task, slice.from());
        }
        long from = Math.max(slice.from(), (task.name().equals(OLDER.name()) ? START : OLDEST) + shiftSeconds)
                - shiftSeconds;
        reads.add((from - START) + "-" + (slice.until() - START)
                + slice.key().stream().map(part -> "/" + part).collect(Collectors.joining()));
        Iterator<Long> slides = LongStream.rangeClosed(from, Math.min(lastWithRows, slice.until() - shiftSeconds))
                .iterator();
        return new Lines() {
            @Override
            public byte[] next() {
                if (task.name().equals(STUCK.name())) {
                    stuckReads.release();
                    new Semaphore(0).acquireUninterruptibly();
                }
                return slides.hasNext() ? line(slides.next(), slice.key()).getBytes(UTF_8) : new byte[0];
            }

            @Override
            public void whenDropped(Runnable letGo) {
                if (dropsLines) {
                    letGo.run();
                }
            }

            @Override
            public void close() {}
        };
    }

    /** Home 7 has a reading in each quarter of the slice's seconds. A column was appended, and the newest second has a gap. */
    private Lines readings(Slice slice) {
        long from = Math.max(START, slice.from());
        reads.add((from - START) + "-" + (slice.until() - START) + slice.key());
        Iterator<String> pieces = Stream.concat(
                        Stream.of(Lines.WARNING + "some were lost").filter(_ -> slice.until() == NEWEST),
                        LongStream.range(4 * from, 4 * slice.until() + 4)
                                .mapToObj(at -> "{\"ts\":" + at * 250 + ",\"home\":7,\"load\":null,\"new\":1}\n"))
                .iterator();
        return new Lines() {
            @Override
            public byte[] next() {
                return pieces.hasNext() ? pieces.next().getBytes(UTF_8) : new byte[0];
            }

            @Override
            public void close() {}
        };
    }

    private String line(long slide, List<String> key) {
        String rows = IntStream.range(0, 10)
                .filter(home -> List.of("" + home, "it's " + home)
                        .subList(0, key.size())
                        .equals(key))
                .mapToObj(home -> "[%d,\"it's %d\",%d.%03d,%s,%b,%d.25]"
                        .formatted(
                                home, home, home, slide - START, home == 0 ? "null" : "0.5", home % 2 == 1, slide - 1))
                .collect(Collectors.joining(","));
        return """
                {"task":"loads","window_end":%d,"quality":{"level":"exact","rank_error":0,"coverage":1%s},"globals":{},\
                "columns":["home","name","load","share","odd","seen"],"rows":[%s]}
                """.formatted(
                slide + shiftSeconds, slide == NEWEST ? ",\"gap\":[1,2],\"doubts\":[{\"cause\":\"stop\"}]" : "", rows);
    }
}
