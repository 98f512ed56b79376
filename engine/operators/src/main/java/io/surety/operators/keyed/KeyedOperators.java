package io.surety.operators.keyed;

import io.surety.operators.Globals;
import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.rows.PartitionRows;
import io.surety.operators.rows.RowChanges;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Schedule;
import io.surety.storage.HeapSize;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One task's operators at one partition. They turn blocks and globals into the changes of the partition's rows, whose
 * bytes depend only on the slide, never on where the operators started. A {@link MissingSlidesException} leaves them
 * consistent, to be tried again.
 */
public final class KeyedOperators {
    private static final long BASE_SECONDS = 300;

    /** Ends a checkpoint. The first format has no number. */
    private static final int CHECKPOINT_FORMAT = 2;

    private static final long SLICE_READINGS = 400_000;
    private static final long WORK_PER_RESULT = 300;
    private static final long WORK_PER_BASE_ROW = 200;

    /** A result whose rows are being made. */
    private record Target(long windowEnd, Globals globals) {}

    private final QueryPlan plan;
    private final long firstResult;
    private final long sliceReadings;
    private final Globals ofEmptyWindows;
    private final List<WindowRows> windows;
    private final PartitionRows rows;
    private LongPredicate mayHold = _ -> true;
    private long position;
    // The one target that is not past the position is the first: the rows that readers already have.
    private @Nullable Target target;
    private int windowsPublished;
    private boolean failing;
    private boolean failsAtOnce;
    private Span changesAtBase = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);

    /**
     * Starts with nothing loaded. Blocks are read only past {@link #readsAfter}.
     *
     * @param origin blocks up to this slide count as empty, and are never read
     * @param firstResult the task's first window_end; there are no rows before it
     * @param position the slide after which changes are wanted
     * @param globals the globals of the last result at or before {@code position}
     */
    public KeyedOperators(
            QueryPlan plan,
            BlockSource blocks,
            ValueIndexes indexes,
            long origin,
            long firstResult,
            long position,
            Globals globals) {
        this(plan, blocks, indexes, origin, firstResult, position, globals, SLICE_READINGS);
    }

    KeyedOperators(
            QueryPlan plan,
            BlockSource blocks,
            ValueIndexes indexes,
            long origin,
            long firstResult,
            long position,
            Globals globals,
            long sliceReadings) {
        KeyedPlan keyed = Objects.requireNonNull(plan.keyed(), "the plan has no keyed operators");
        this.plan = plan;
        this.firstResult = plan.schedule().endFrom(firstResult);
        this.position = position;
        this.sliceReadings = sliceReadings;
        ofEmptyWindows = Globals.ofEmptyWindows(plan);
        failsAtOnce = plan.failsAtOnceAt(plan.resultThrough(position));
        windows = IntStream.range(0, keyed.windows().size())
                .mapToObj(
                        window -> new WindowRows(window, plan, blocks, origin, indexes, this::requireRoom, failsAtOnce))
                .toList();
        rows = new PartitionRows(plan, failsAtOnce);
        if (position >= this.firstResult) {
            target = new Target(plan.resultThrough(position), globals);
        }
    }

    /**
     * Does a few milliseconds of work, and returns the changes for as many slides as that finished, perhaps none.
     *
     * @param globals encoded {@link Globals} for slides that this partition has closed, starting where the last
     *     returned span ended
     */
    public Span advance(Span globals) {
        if (globals.after() != position) {
            throw new IllegalArgumentException("globals after " + globals.after() + " do not follow " + position);
        }
        Slice slice = new Slice(sliceReadings);
        List<Span.Item> items = new ArrayList<>();
        try {
            while (position < globals.through() && !slice.isOver()) {
                step(globals, slice, items);
            }
        } catch (MissingSlidesException missing) {
            // Finished slides are handed over first. The next call meets the hole again.
            if (position == globals.after()) {
                throw missing;
            }
        }
        return new Span(globals.after(), position, items);
    }

    /**
     * Does a few milliseconds of work that will make later slides quick, and says whether more is waiting. That
     * includes taking in the next result's blocks, so it is worth calling when a slide closes, before its globals come.
     */
    public boolean prepare() {
        return prepareFor(nextResult());
    }

    /** The same towards any result that the windows have not passed. */
    public boolean prepareFor(long windowEnd) {
        Slice slice = new Slice(sliceReadings);
        if (target != null) {
            if (target.windowEnd > position) {
                return false;
            }
            finish(target, slice, new ArrayList<>());
            return true;
        }
        if (!slideTo(windowEnd, slice)) {
            return true;
        }
        boolean more = false;
        for (WindowRows window : windows) {
            more |= window.prepareThresholds(slice);
        }
        return more;
    }

    /** Works on the rows of their position, and says whether those are done. */
    public boolean settle() {
        if (target != null) {
            finish(target, new Slice(sliceReadings), new ArrayList<>());
        }
        return target == null;
    }

    /** Once they have settled, makes a result their position and gives no item for it. It may be the last one, with other globals. */
    public void skipTo(long windowEnd, Globals globals) {
        position = windowEnd;
        target = new Target(windowEnd, globals);
    }

    /** Once they have settled, see {@link PartitionRows#whole}. */
    public RowChanges wholeRows() {
        return rows.whole();
    }

    /**
     * Works towards other operators that start at a result, from as much of their state as can be copied. Null until that is done.
     *
     * @param blocks it has all that these have read
     */
    public @Nullable KeyedOperators fork(
            BlockSource blocks, ValueIndexes indexes, long origin, long windowEnd, Globals globals) {
        if (!settle() || !slideTo(windowEnd, new Slice(sliceReadings))) {
            return null;
        }
        KeyedOperators fork =
                new KeyedOperators(plan, blocks, indexes, origin, firstResult, windowEnd, globals, sliceReadings);
        for (int index = 0; index < windows.size(); index++) {
            BlockWindow own = windows.get(index).window();
            if (own.canCopy(windowEnd)) {
                fork.windows.get(index).window().copyFrom(own);
            }
        }
        return fork;
    }

    /** Lets go of the indexes, which they share with other tasks. Operators that are dropped must be closed. */
    public void close() {
        windows.forEach(WindowRows::close);
    }

    /** The changes at the newest base slide. They are known before its item, which has every row, and which alone restates them. */
    public Span changesAtBase() {
        return changesAtBase.through() == restatedAt(plan)
                ? new Span(Long.MIN_VALUE, Long.MIN_VALUE, List.of())
                : changesAtBase;
    }

    /** About how much heap they take. The texts of keys are the key table's. */
    public long heapBytes() {
        return windows.stream().mapToLong(WindowRows::heapBytes).sum()
                + rows.heapBytes()
                + changesAtBase.items().stream()
                        .mapToLong(item -> HeapSize.of(item.value()))
                        .sum();
    }

    /**
     * Room for new groups is taken at once, and can be far more than a slice's other growth. So they first ask whether
     * they may hold their new size, and throw {@link OutOfRoomException} if not.
     */
    public void growOnlyIf(LongPredicate mayHoldBytes) {
        mayHold = mayHoldBytes;
    }

    /** Whether the operators stand at a result, with a window that can be saved. */
    public boolean canCheckpoint() {
        long end = plan.resultThrough(position);
        return target == null && windows.stream().anyMatch(each -> each.window().canWrite(end));
    }

    /** What spares later operators of the same partition and plan most of their loading. */
    public byte[] checkpoint() {
        long end = plan.resultThrough(position);
        ByteWriter out = new ByteWriter().putSigned(end);
        for (WindowRows each : windows) {
            ByteWriter saved = new ByteWriter();
            if (each.window().canWrite(end)) {
                each.window().write(saved);
            }
            out.putBytes(saved.toBytes());
        }
        return out.putVarint(CHECKPOINT_FORMAT).toBytes();
    }

    public static long slideOf(byte[] checkpoint) {
        return new ByteReader(checkpoint).getSigned();
    }

    /** Before any other call, takes what helps from a checkpoint: nothing, if it is ahead or far behind. */
    public void restore(byte[] checkpoint) {
        ByteReader in = new ByteReader(checkpoint);
        long slide = in.getSigned();
        List<byte[]> states = windows.stream().map(_ -> in.getBytes()).toList();
        boolean ofFirstFormat = in.remaining() == 0;
        if (!ofFirstFormat && (in.getVarint() != CHECKPOINT_FORMAT || in.remaining() > 0)) {
            throw new MalformedBytesException("a task's checkpoint is of a later release");
        }
        for (int index = 0; index < windows.size(); index++) {
            byte[] saved = states.get(index);
            boolean suspect = ofFirstFormat
                    && Objects.requireNonNull(plan.keyed()).windows().get(index).indexesByText();
            if (saved.length > 0 && !suspect && target != null && slide <= target.windowEnd) {
                windows.get(index).window().restore(new ByteReader(saved), target.windowEnd);
            }
        }
    }

    /** Whether a checkpoint makes them read blocks before {@link #readsAfter}. If those are gone, start without it. */
    public boolean needsOlderBlocks() {
        long end = plan.resultThrough(position);
        return windows.stream().anyMatch(each -> each.window().holdsOlderBlocks(end));
    }

    /** The slide from which a reader replays changes to have the rows at {@code windowEnd}. It needs none before it. */
    public static long baseOf(QueryPlan plan, long firstResult, long windowEnd) {
        Schedule schedule = plan.schedule();
        long base = Math.max(
                schedule.endFrom(firstResult), schedule.thinnedTo(BASE_SECONDS).endThrough(windowEnd));
        return restatedAt(plan) <= windowEnd ? Math.max(base, restatedAt(plan)) : base;
    }

    /** A later slide from which on readers need no change up to this one. */
    public static long baseAfter(QueryPlan plan, long slide) {
        return plan.schedule().thinnedTo(BASE_SECONDS).endAfter(slide);
    }

    private static long restatedAt(QueryPlan plan) {
        return plan.restatedAfter() == null ? Long.MIN_VALUE : plan.resultAfter(plan.restatedAfter());
    }

    /**
     * Operators at {@code position} need the blocks past this slide. Changes follow from the last result's rows, so it
     * is one window before that result, which is before the position where results are more than a second apart.
     */
    public static long readsAfter(QueryPlan plan, long position) {
        return Objects.requireNonNull(plan.keyed()).readsAfter(plan.schedule(), plan.resultThrough(position));
    }

    private void requireRoom(long moreBytes) {
        if (!mayHold.test(heapBytes() + moreBytes)) {
            throw new OutOfRoomException();
        }
    }

    private void step(Span globals, Slice slice, List<Span.Item> items) {
        if (target == null) {
            long next = nextResultThatMatters(globals);
            if (next > globals.through()) {
                // A long slide's blocks are taken as they close, or its result would wait for all of them.
                if (next > nextResult() || slideTo(next, slice)) {
                    position = globals.through();
                }
                return;
            }
            target = new Target(next, globalsAt(globals, next));
        }
        if (target.windowEnd > globals.through()) {
            position = globals.through();
        } else {
            finish(target, slice, items);
        }
    }

    /** Works towards a result, and adds its item once that is done. */
    private void finish(Target result, Slice slice, List<Span.Item> items) {
        if (failsAtOnce && !plan.failsAtOnceAt(result.windowEnd)) {
            failsAtOnce = false;
            windows.forEach(WindowRows::keepFailuresInRows);
            rows.keepFailuresInRows();
        }
        String failure = result.globals.wholeFailure();
        Scalars scalars = (failure == null ? result.globals : ofEmptyWindows).at(result.windowEnd);
        if (!rows.rebind(scalars, slice)) {
            return;
        }
        for (; windowsPublished < windows.size(); windowsPublished++) {
            int index = windowsPublished;
            if (!windows.get(index).publish(scalars, slice, changes -> rows.apply(index, changes, scalars))) {
                return;
            }
        }
        if (!rows.flush(scalars, slice)) {
            return;
        }
        IntFunction<@Nullable String> windowFailure = window -> failure == null ? failureOf(window) : failure;
        if (result.windowEnd <= position) {
            rows.skip(windowFailure);
        } else if (!addItem(result.windowEnd, windowFailure, slice, items)) {
            return;
        }
        position = Math.max(position, result.windowEnd);
        failing = failure != null || windows.stream().anyMatch(window -> window.failure() != null);
        windowsPublished = 0;
        target = null;
    }

    private boolean addItem(long slide, IntFunction<@Nullable String> failures, Slice slice, List<Span.Item> items) {
        boolean base = baseOf(plan, firstResult, slide) == slide;
        if (changesAtBase.through() != slide) {
            byte[] changes = rows.take(failures);
            List<Span.Item> taken = changes == null ? List.of() : List.of(new Span.Item(slide, changes));
            slice.spend(WORK_PER_RESULT + (changes == null ? 0 : 16L * changes.length));
            if (!base) {
                items.addAll(taken);
                return true;
            }
            changesAtBase = new Span(position, slide, taken);
            // A large base waits for the next call, so that readers have these first.
            slice.spend(WORK_PER_BASE_ROW * rows.rowCount());
        }
        if (!rows.needsBase() && slide != restatedAt(plan)) {
            return true;
        }
        byte[] whole = slice.isOver() ? null : rows.base(slice);
        return whole != null && items.add(new Span.Item(slide, whole));
    }

    private boolean slideTo(long windowEnd, Slice slice) {
        return windows.stream().allMatch(window -> window.slideTo(windowEnd, slice));
    }

    private @Nullable String failureOf(int window) {
        Failure failure = windows.get(window).failure();
        return failure == null ? null : failure.detail();
    }

    private long nextResult() {
        return position < firstResult ? firstResult : plan.resultAfter(position);
    }

    /** Passes over the results that are certain to have no rows, and no item. May answer with any past the span. */
    private long nextResultThatMatters(Span globals) {
        long next = nextResult();
        if (failing || next > globals.through() || !windows.stream().allMatch(WindowRows::isIdle)) {
            return next;
        }
        int index = firstItemFrom(globals, next);
        long event = index < globals.items().size() ? globals.items().get(index).slide() : globals.through() + 1;
        for (WindowRows window : windows) {
            event = Math.min(event, window.nextToEnter(next));
        }
        return Math.max(next, plan.schedule().endFrom(event));
    }

    private Globals globalsAt(Span globals, long slide) {
        int index = firstItemFrom(globals, slide);
        boolean present =
                index < globals.items().size() && globals.items().get(index).slide() == slide;
        return present ? Globals.decode(globals.items().get(index).value()) : ofEmptyWindows;
    }

    private static int firstItemFrom(Span span, long slide) {
        int found = Collections.binarySearch(
                span.items(), new Span.Item(slide, new byte[0]), Comparator.comparingLong(Span.Item::slide));
        return found >= 0 ? found : -found - 1;
    }
}
