package io.surety.operators.keyed.threshold;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.SlideValues;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.threshold.BandLoader.Slide;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.block.KeySet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Sides} right as slides come and go and the pivot moves. A move needs the readings that it crosses. So each
 * {@link Run} of slides has those near the pivot in a {@link Band}, which is loaded afresh before it runs out. Where a move
 * passes a band, that run's blocks are searched.
 */
final class Pivot {
    private static final int WORK_PER_BAND_READING = 3;
    private static final int CHECKPOINT_VERSION = 2;
    private static final int RUN_BYTES = 64;

    /** Bands that were loaded while the window was filling are cut back once they are this many times too large. */
    private static final double OVERSIZE = 2.5;

    private final Sides sides;
    private final WindowReadings window;
    private final BandLimits limits;
    private final Ties ties = new Ties();
    private final List<Run> runs = new ArrayList<>();
    private long value;
    private long blockCount;
    private long bandBytes;

    // A move that takes several slices, and how many runs have made it.
    private @Nullable Move move;
    private int movedRuns;

    /** The direction in which bands have lately run short, or 0. */
    private int heading;

    private long blocksSinceShort;
    private boolean addedSinceResult;
    private boolean preparedSinceResult;

    Pivot(Sides sides, WindowReadings window, BandLimits limits) {
        this.sides = sides;
        this.window = window;
        this.limits = limits;
    }

    void grow(int groupLimit) {
        sides.grow(groupLimit);
        ties.grow(groupLimit);
    }

    void add(long slide, GroupedValues readings) {
        count(readings, 1);
        heading = ++blocksSinceShort > blockCount / 4 + 4 ? 0 : heading;
        Run last = runs.isEmpty() ? null : runs.getLast();
        // While a window is being loaded no move comes between slides, so their bands can wait to be loaded together.
        boolean grows = addedSinceResult && last != null && !last.settled && last.band == null && last.ties.isEmpty();
        Run run = last != null && grows && !isFull(last.slides, last.searchWork) ? last : new Run(slide - 1, slide);
        if (run.slides++ == 0) {
            runs.add(run);
        }
        run.through = slide;
        run.searchWork += window.lastSearchWork();
        if (!addedSinceResult) {
            load(run, List.of(new Slide(readings, List.of())), value, new Slice(0));
        }
        addedSinceResult = true;
    }

    void remove(long slide, GroupedValues readings) {
        count(readings, -1);
        Run run = runs.getFirst();
        for (long tie : run.ties) {
            ties.count(tie, readings.groupsBetween(tie, tie), -1, sides.repeats());
        }
        if (slide == run.through) {
            setBand(runs.removeFirst(), null);
        } else if (run.band != null) {
            run.band.expireOldestSlide();
        }
    }

    private void count(GroupedValues readings, int sign) {
        requireNoMove();
        blockCount += sign;
        sides.count(readings.groupSet(), readings.groupsBetween(Long.MIN_VALUE, value), sign);
    }

    boolean moveTo(long target, Slice slice) {
        while (move != null || value != target) {
            if (move == null) {
                move = new Move(value, target);
                movedRuns = 0;
                ties.cross(move, sides);
                crossBands(move, slice);
            }
            for (; movedRuns < runs.size(); movedRuns++) {
                Band band = runs.get(movedRuns).band;
                if (band == null || !band.reaches(move.to())) {
                    if (slice.isOver()) {
                        return false;
                    }
                    searchBlocks(movedRuns, move, slice);
                }
            }
            value = move.to();
            move = null;
        }
        if (addedSinceResult && !preparedSinceResult) {
            var _ = joinNewRuns(slice);
        }
        addedSinceResult = false;
        preparedSinceResult = false;
        return true;
    }

    private void crossBands(Move crossing, Slice slice) {
        for (Run run : runs) {
            if (run.band != null && run.band.reaches(crossing.to())) {
                slice.spend(1 + run.band.moveTo(crossing.to(), sides));
            }
        }
        sides.flush(crossing.direction());
    }

    /** Loads the bands that need it, and says whether more may be waiting. */
    boolean prepare(Slice slice) {
        requireNoMove();
        preparedSinceResult = true;
        double share = share();
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            int direction = run.band == null ? 0 : run.band.runsShort(value);
            if (run.band == null || direction != 0 || (run.share > OVERSIZE * share && run.settled)) {
                if (slice.isOver()) {
                    return true;
                }
                turn(run, direction);
                load(run, open(index, run.band == null, slice), value, slice);
            }
        }
        return joinNewRuns(slice);
    }

    long heapBytes() {
        return bandBytes + (long) RUN_BYTES * runs.size() + ties.heapBytes() + sides.moreBytes();
    }

    /** The bands are left out: they are far larger than the counts, and the blocks give them back. */
    void write(ByteWriter out) {
        requireNoMove();
        sides.write(
                out.putSigned(value).putVarint(0).putVarint(CHECKPOINT_VERSION).putVarint(blockCount));
    }

    void restore(ByteReader in) {
        value = in.getSigned();
        // The first version has no number of its own, and here has its count of blocks, which is never 0.
        blockCount = in.getVarint();
        if (blockCount > 0) {
            sides.restoreFirstVersion(in);
        } else if (in.getVarint() == CHECKPOINT_VERSION) {
            blockCount = in.getVarint();
            sides.restore(in);
        } else {
            throw new MalformedBytesException("a threshold's checkpoint has an unknown version");
        }
        runs.add(new Run(Long.MIN_VALUE, window.newestSlide()));
        runs.getFirst().settled = true;
    }

    /** The result does not need a new band, so that is left to {@link #prepare}, unless it is not keeping up. */
    private void searchBlocks(int index, Move crossing, Slice slice) {
        Run run = runs.get(index);
        List<Slide> slides = open(index, run.band == null, slice);
        List<KeySet> crossed = new ArrayList<>();
        for (Slide slide : slides) {
            crossed.addAll(Run.search(
                    slide.values(), crossing.after(), crossing.through(), run.ties, SlideValues::groupsBetween));
        }
        turn(run, crossing.direction());
        if (preparedSinceResult && run.band != null) {
            setBand(run, null);
        } else {
            load(run, slides, crossing.to(), slice);
        }
        crossed.forEach(groups -> sides.cross(groups, crossing.direction()));
    }

    /** A new slide's own band is chosen by so small a sample that its running short says little. */
    private void turn(Run run, int direction) {
        if (direction != 0 && (run.settled || isFull(run.slides, run.searchWork))) {
            heading = direction;
            blocksSinceShort = 0;
        }
    }

    /** A move visits every run, so slides that entered one by one come to share a band. Says whether more may wait. */
    private boolean joinNewRuns(Slice slice) {
        int first = runs.size();
        while (first > 0 && !runs.get(first - 1).settled) {
            first--;
        }
        for (; first < runs.size(); first++) {
            int end = first;
            int slides = 0;
            for (long work = 0; !isFull(slides, work); end++) {
                if (end == runs.size()) {
                    return false;
                }
                if (slides + runs.get(end).slides > limits.runSlides()) {
                    break;
                }
                slides += runs.get(end).slides;
                work += runs.get(end).searchWork;
            }
            if (end > first + 1) {
                if (slice.isOver()) {
                    return true;
                }
                join(first, end, slice);
            }
            runs.get(first).settled = true;
        }
        return false;
    }

    private void join(int first, int end, Slice slice) {
        List<Slide> slides = new ArrayList<>();
        for (int index = first; index < end; index++) {
            slides.addAll(open(index, false, slice));
        }
        Run joined = new Run(runs.get(first).after, runs.get(end - 1).through);
        load(joined, slides, value, slice);
        runs.subList(first, end).forEach(run -> setBand(run, null));
        runs.subList(first, end).clear();
        runs.add(first, joined);
    }

    /** Opens a run's slides. Those that are too many for one band may become the next run. */
    private List<Slide> open(int index, boolean mayDivide, Slice slice) {
        Run run = runs.get(index);
        List<Slide> slides = new ArrayList<>();
        long work = 0;
        for (long slide = run.after; slide < run.through; ) {
            if (mayDivide && isFull(slides.size(), work)) {
                Run rest = new Run(slide, run.through);
                rest.ties = run.ties;
                rest.settled = true;
                runs.add(index + 1, rest);
                run.through = slide;
            } else {
                slide = window.nextBlock(slide);
                slides.add(new Slide(window.search(slide, slice), run.ties));
                work += window.lastSearchWork();
            }
        }
        return slides;
    }

    private boolean isFull(int slides, long searchWork) {
        return slides == limits.runSlides() || searchWork >= limits.runWork();
    }

    private void load(Run run, List<Slide> slides, long pivot, Slice slice) {
        Band band = BandLoader.load(run, slides, pivot, heading, share(), blockCount, sides, ties);
        setBand(run, band);
        slice.spend((long) WORK_PER_BAND_READING * band.size());
    }

    private void setBand(Run run, @Nullable Band band) {
        bandBytes += (band == null ? 0 : band.heapBytes()) - (run.band == null ? 0 : run.band.heapBytes());
        run.band = band;
    }

    private double share() {
        return limits.share(sides.readingCount(), blockCount);
    }

    private void requireNoMove() {
        if (move != null) {
            throw new IllegalStateException("the window was used while its threshold was moving");
        }
    }
}
