package io.surety.cluster.range;

import io.surety.cluster.services.RangeCalls;
import io.surety.operators.counts.Lookahead;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.WindowOverlay;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Disposable views of one window at slides that have not closed, kept between the root's questions about each. */
final class Overlays {
    private static final int KEPT = 8;
    private static final int MAX_RING_SLIDES_AHEAD = 16;

    private final Ring ring;
    private final RangeWindow window;
    private final RandomGenerator random;
    private final LinkedHashMap<Long, WindowOverlay> byToken = new LinkedHashMap<>();

    Overlays(Ring ring, RangeWindow window, RandomGenerator random) {
        this.ring = ring;
        this.window = window;
        this.random = random;
    }

    /** The window must be at rest. Null if a lookahead has yet to catch up. */
    RangeCalls.@Nullable Overlay build(long slide, long seconds, long ringEnd, OpenCounts open, Lookaheads lookaheads) {
        long base = window.total().slide();
        long complete = Math.min(ringEnd, slide);
        if (base > complete || complete - base > MAX_RING_SLIDES_AHEAD) {
            throw SuretyException.unavailable("this owner's window is at slide " + base);
        }
        Lookahead ahead = lookaheads.readyFor(slide);
        if (ahead != null && ahead.slide() >= complete) {
            List<Span.Item> items = open.between(Math.max(ahead.slide(), slide - seconds), slide);
            long openCount = ahead.readingsAfter(slide - seconds) + readingsIn(items);
            return keep(ahead.overlay(slide, items), base, openCount, open.layoutAt(slide));
        }
        long openAfter = Math.max(complete, slide - seconds);
        if (ahead == null && (slide - openAfter > Lookaheads.MOST_READ_AFRESH || lookaheads.soonReadyFor(slide))) {
            return null;
        }
        List<Span.Item> items = open.between(openAfter, slide);
        long openCount = readingsIn(items);
        if (complete > base) {
            Span closed = ring.log().read(base, complete, Integer.MAX_VALUE);
            if (closed.through() < complete) {
                throw SuretyException.unavailable(ring.id() + " has a hole");
            }
            items.addAll(closed.items());
        }
        return keep(window.overlay(slide, items), complete, openCount, open.layoutAt(slide));
    }

    private static long readingsIn(List<Span.Item> items) {
        return items.stream()
                .mapToLong(item -> SlideCounts.readings(item.value()))
                .sum();
    }

    private RangeCalls.Overlay keep(WindowOverlay overlay, long complete, long openCount, long layout) {
        long token = random.nextLong();
        byToken.put(token, overlay);
        if (byToken.size() > KEPT) {
            byToken.pollFirstEntry();
        }
        return new RangeCalls.Overlay(
                token, overlay.total().count(), overlay.total().failures(), complete, openCount, layout);
    }

    List<List<RangeCalls.Ranked>> ranked(long token, List<RangeCalls.Question> questions) {
        WindowOverlay overlay = byToken.get(token);
        if (overlay == null) {
            throw SuretyException.unavailable("the window has moved on");
        }
        return questions.stream()
                .map(question -> question.answer(overlay::valueAtRank, overlay::countAtMost))
                .toList();
    }

    /** Called whenever the window or a lookahead moves. */
    void discard() {
        byToken.clear();
    }
}
