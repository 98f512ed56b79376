package io.surety.cluster.results;

import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.operators.rows.NetChanges;
import io.surety.operators.rows.Selection;
import io.surety.protocol.SuretyException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One subscriber's place in a task's results, and the lines that views have made for it. Used on the views' loop. */
final class Reader {
    private static final long NOTHING = Long.MIN_VALUE;

    private final ResultQuery query;
    private final WantedSlides slides;
    private final UnsentLines.Queue queue;
    private final Runnable onChange;

    /** For one who wants changes, and is not sent every result. */
    private final @Nullable NetChanges sum;

    private @Nullable SharedView view;
    private @Nullable Selection selection;
    private @Nullable SuretyException failure;
    private long lastSent = NOTHING;
    /** Whether its view has published the result that it was last sent, and so knows what has changed since. */
    private boolean inStep;

    /** Whether it was last sent rows, or told that some were withheld. It takes them to stand until its next line. */
    private boolean holdsRows;

    private boolean waiting;

    /** {@code onChange} runs when it may have lines, or has lost its view. */
    Reader(ResultQuery query, WantedSlides slides, UnsentLines.Queue queue, Runnable onChange) {
        this.query = query;
        this.slides = slides;
        this.queue = queue;
        this.onChange = onChange;
        this.sum = wantsChanges() && (query.step() > 1 || query.skipEmpty()) ? new NetChanges() : null;
    }

    /** The first result that it has neither queued nor skipped. */
    long next() {
        return slides.next();
    }

    /** The result that its view must publish next. */
    long wanted() {
        return buildsOnLastSent() && !inStep ? lastSent : slides.next();
    }

    /** Whether it will get no more lines. */
    boolean isDone() {
        return failure != null || slides.next() == WantedSlides.NO_MORE;
    }

    @Nullable
    SuretyException failure() {
        return failure;
    }

    @Nullable
    SharedView view() {
        return view;
    }

    /** Whether its subscriber has asked for lines. Only then need its view go on. */
    void setWaiting(boolean asked) {
        waiting = asked;
    }

    boolean wantsMore() {
        return waiting && !queue.hasBatch();
    }

    boolean wantsSameRowsAs(Reader other) {
        return query.key().equals(other.query.key())
                && query.rows() == other.query.rows()
                && buildsOnLastSent() == other.buildsOnLastSent();
    }

    /** Whether it can change views only between two that have published the same result. */
    boolean buildsOnLastSent() {
        return wantsChanges() && lastSent != NOTHING;
    }

    /** Goes on at another view. With {@code sameResult}, that has published the same result as its last. */
    void moveTo(SharedView next, boolean sameResult) {
        boolean wasInStep = inStep;
        leave();
        inStep = wasInStep && sameResult;
        view = next;
        selection = next.join(this, query.key(), sum);
    }

    void leave() {
        if (view != null) {
            view.leave(this, Objects.requireNonNull(selection), sum);
            view = null;
            selection = null;
            inStep = false;
            onChange.run();
        }
    }

    /** The failure comes after the lines that it already has. */
    void fail(SuretyException cause) {
        boolean onlyBaseIsGone = cause instanceof ResultsGoneException gone && gone.oldest() <= slides.next();
        failure = Objects.requireNonNullElse(
                failure,
                onlyBaseIsGone
                        ? SuretyException.unavailable(
                                "the result that these changes build on has expired; resume from " + slides.next())
                        : cause);
        leave();
    }

    /** The query fails at the result that it {@link #wanted}, and later ones are decided. */
    void passOrFail(SuretyException cause) {
        if (query.tracking().leaps() == ResultQuery.Leaps.OVER_IDLE_AND_FAILED && lastSent == NOTHING) {
            slides.skipTo(slides.next() + 1);
            if (isDone()) {
                leave();
            }
        } else {
            fail(cause);
        }
    }

    /** Takes the result that it {@link #wanted}. */
    void accept(ResultLines result) {
        Selection rows = Objects.requireNonNull(selection);
        boolean skippable = query.skipEmpty() && rows.isEmpty() && result.isComplete();
        if (buildsOnLastSent() && !inStep) {
            startFrom(lastSent);
        } else if (skippable && !holdsRows) {
            slides.skipTo(Math.max(result.windowEnd() + 1, result.nextChange()));
        } else {
            queue.add(lineOf(result, rows));
            startFrom(result.windowEnd());
            holdsRows = wantsChanges() && !skippable;
            slides.countSent();
            if (query.tracking().leaps() != ResultQuery.Leaps.NEVER && rows.isEmpty() && result.isComplete()) {
                slides.skipToLastBefore(result.nextChange());
            }
            onChange.run();
        }
        if (isDone() || queue.isFull()) {
            leave();
        }
    }

    private byte[] lineOf(ResultLines result, Selection rows) {
        if (!buildsOnLastSent()) {
            return result.line(rows, wantsChanges() ? ResultQuery.Rows.ALL : query.rows());
        }
        return sum == null ? result.line(rows, ResultQuery.Rows.CHANGES) : result.line(rows, sum);
    }

    private void startFrom(long windowEnd) {
        lastSent = windowEnd;
        inStep = true;
        if (sum != null) {
            sum.clear();
        }
    }

    private boolean wantsChanges() {
        return query.rows() == ResultQuery.Rows.CHANGES;
    }
}
