package io.surety.cluster.results;

import io.surety.api.ResultsGoneException;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.host.Milestone;
import io.surety.mesh.Defects;
import io.surety.mesh.Nudge;
import io.surety.operators.rows.NetChanges;
import io.surety.operators.rows.Selection;
import io.surety.operators.rows.ViewTooLargeException;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a task's rows, which goes forward through the results that its readers want, at the pace of the quickest.
 * Each is given its own lines from it. Used on a subscriber loop.
 */
final class SharedView {
    private static final int MAX_RESULTS_PER_TURN = 2_048;
    /** Readers who take nothing for this long give up their view, and find one again when they go on. */
    private static final long IDLE_MS = 10_000;

    private final NodeServices services;
    private final TaskViews views;
    private final long taskId;
    private final String name;
    private final Recency recency;
    private final Nudge advance;
    private final ResultAssembler assembler;
    private final HeapBudget.Claim claim;
    private final Set<Reader> readers = new LinkedHashSet<>();
    private @Nullable ResultLines published;
    private Loop.@Nullable Timer idle;

    /** @param first the revision that makes the first result that is wanted */
    SharedView(NodeServices services, TaskViews views, TaskEntry first, ViewKind kind) {
        this.services = services;
        this.views = views;
        this.taskId = kind.taskId();
        this.name = first.name();
        this.recency = new Recency(services.control(), taskId);
        Loop loop = views.loopFor(recency);
        this.advance = new Nudge(loop, this::advance);
        this.assembler = new ResultAssembler(first, task -> {
            HashRange share = kind.shareOf(task.plan());
            return new ResultAssembler.Reading(
                    task,
                    new TaskFeeds(services, loop, task.id(), share, advance),
                    share,
                    kind.readsRowsOf(task.plan()));
        });
        this.claim = services.links()
                .platform()
                .heap()
                .claim(HeapBudget.Use.SUBSCRIBERS, () -> views.loop().execute(advance));
        assembler.view().growOnlyIf(bytes -> claim.holdBriefly(heapBytes() + bytes, views.priorityOf(this)));
        assembler.view().writeOnlyIf(bytes -> claim.mightHoldBriefly(heapBytes() + bytes, views.priorityOf(this)));
    }

    /** The newest result that it has made, or Long.MIN_VALUE. */
    long position() {
        return published == null ? Long.MIN_VALUE : published.windowEnd();
    }

    /** The result that it makes next. */
    long target() {
        return readers.stream().mapToLong(Reader::wanted).min().orElse(WantedSlides.NO_MORE);
    }

    /** A result that a reader wants only to build on is of no use if the view has passed over the next. */
    boolean canServe(Reader reader) {
        return canMake(reader.wanted()) && canMake(reader.next());
    }

    /** It cannot go back. */
    private boolean canMake(long windowEnd) {
        return windowEnd == position() || windowEnd >= assembler.earliest();
    }

    long heapBytes() {
        return assembler.heapBytes() + (published == null ? 0 : published.heapBytes());
    }

    List<Reader> readers() {
        return List.copyOf(readers);
    }

    void wake() {
        advance.run();
    }

    Selection join(Reader reader, List<String> key, @Nullable NetChanges sum) {
        readers.add(reader);
        recency.wants(target());
        wake();
        return assembler.view().select(key, sum);
    }

    void leave(Reader reader, Selection selection, @Nullable NetChanges sum) {
        readers.remove(reader);
        assembler.view().release(selection, sum);
        wake();
        if (readers.isEmpty()) {
            stopIdling();
            // Its reads and wake-ups may wait for long behind other views' turns, and its rows are no longer charged.
            advance.stop();
            claim.release();
            views.remove(this);
        }
    }

    private void advance() {
        try {
            makeWanted();
            recency.wants(target());
        } catch (ViewTooLargeException _) {
            giveUp();
        } catch (RuntimeException defect) {
            SuretyException failure = Defects.contain(services.links().platform(), "the results of " + name, defect);
            readers().forEach(reader -> reader.fail(failure));
        }
        // Its lines outlive it, and the next view must not take their room.
        views.unsent().charge();
    }

    private void makeWanted() {
        handOut();
        int turn = 0;
        while (!claim.isEvicted() && readers.stream().anyMatch(Reader::wantsMore) && makeNext()) {
            if (++turn == MAX_RESULTS_PER_TURN || views.unsent().isChargeDue()) {
                wake();
                break;
            }
        }
        if (readers.isEmpty()) {
            return;
        }
        if (!claim.hold(heapBytes(), views.priorityOf(this))) {
            giveUp();
        } else if (readers.stream().anyMatch(Reader::wantsMore)) {
            stopIdling();
            if (assembler.awaitsHeader()) {
                views.merge(this);
            }
        } else if (idle == null) {
            idle = views.loop().schedule(IDLE_MS, () -> readers().forEach(Reader::leave));
        }
    }

    private void giveUp() {
        readers().forEach(reader -> reader.fail(views.shortage()));
    }

    /** Says whether it came to an end with a result, well or not. */
    private boolean makeNext() {
        stopIdling();
        ControlState state = services.control().state();
        ControlState.StartedTask started = Revisions.asOne(state, taskId).orElse(null);
        if (started == null) {
            readers().forEach(reader -> reader.fail(ResultSubscription.taskDeleted()));
            return false;
        }
        long windowEnd = target();
        TaskEntry task = Revisions.of(state.map(), taskId).orElseThrow().at(windowEnd);
        try {
            TaskStop stop = state.map().stopped().get(task.id());
            if (stop != null && windowEnd > stop.after()) {
                throw stop.refusal();
            }
            List<PartitionEntry> owners =
                    state.map().stream(task.streamId()).orElseThrow().ownersOf(windowEnd);
            if (windowEnd <= task.shownAfter()
                    || (owners.isEmpty() && task.plan().keyed() != null)) {
                throw new ResultsGoneException(started.oldestResult());
            }
            if (!assembler.gather(task, windowEnd, owners)) {
                ResultSubscription.requireRetained(started, windowEnd);
                return false;
            }
            Milestone.GATHERED.passed(services.links(), FeedId.results(task.id()), windowEnd);
            published = assembler.make(windowEnd);
            handOut();
            Milestone.WRITTEN.passed(services.links(), FeedId.results(task.id()), windowEnd);
        } catch (SuretyException failure) {
            boolean passable = failure.code() == ErrorCode.QUERY_FAILED
                    && task.resultAfter(windowEnd) <= started.results().safe();
            readers().stream()
                    .filter(reader -> reader.wanted() == windowEnd)
                    .forEach(passable ? reader -> reader.passOrFail(failure) : reader -> reader.fail(failure));
        }
        return true;
    }

    /** A newcomer may want the published result, and then some that this view has passed over. */
    private void handOut() {
        for (Reader reader : readers()) {
            if (reader.view() == this && published != null && reader.wanted() == published.windowEnd()) {
                handTo(reader, published);
            }
            if (reader.view() == this && !canServe(reader)) {
                reader.leave();
            }
        }
    }

    /** A line that does not fit ends only those who want it. If it has cost the view its claim, the others load another. */
    private void handTo(Reader reader, ResultLines result) {
        try {
            reader.accept(result);
        } catch (ViewTooLargeException _) {
            readers().stream().filter(reader::wantsSameRowsAs).forEach(same -> same.fail(views.shortage()));
            if (claim.isEvicted()) {
                readers().forEach(Reader::leave);
            }
        }
    }

    private void stopIdling() {
        if (idle != null) {
            idle.cancel();
            idle = null;
        }
    }
}
