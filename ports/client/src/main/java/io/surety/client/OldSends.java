package io.surety.client;

import io.surety.protocol.StreamSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends of old readings whose threads may be waiting for them. Each may be the head of a backlog that comes through a pool, or through
 * a new thread each time, which no thread's newest reading would show. One whose thread goes on before its verdicts is a straggler.
 *
 * @param <T> a thread
 */
final class OldSends<T> {
    private static final class Answered {
        final long slide;
        final long atNs;
        boolean threadWentOn;

        Answered(long slide, long atNs) {
            this.slide = slide;
            this.atNs = atNs;
        }
    }

    private final Map<T, Long> awaitedSlides = new HashMap<>();
    private final Map<T, Answered> lastAnswered = new HashMap<>();
    private final List<Answered> answered = new ArrayList<>();
    private long newestMs = Long.MIN_VALUE;

    void offered(T thread, long timeMs) {
        newestMs = Math.max(newestMs, timeMs);
        if (timeMs != Long.MIN_VALUE && timeMs <= newestMs - Offerers.SILENT_NS / 1_000_000) {
            awaitedSlides.put(thread, StreamSchema.slideOf(timeMs));
        } else {
            awaitedSlides.remove(thread);
        }
        Answered last = lastAnswered.remove(thread);
        if (last != null) {
            last.threadWentOn = true;
        }
    }

    /** @param remember whether the rest of its backlog is to be waited for */
    void answered(T thread, long nowNs, boolean remember) {
        Long slide = awaitedSlides.remove(thread);
        if (slide != null && remember) {
            answered.add(new Answered(slide, nowNs));
            lastAnswered.put(thread, answered.getLast());
        }
    }

    /**
     * The oldest slide past one for which a backlog may be coming, or Long.MAX_VALUE. A pool's thread may take other work before the
     * next send of a backlog is made, so that gets a moment.
     */
    long oldestSlideAfter(long passed, long nowNs, long graceNs) {
        answered.removeIf(send -> isOver(send, passed, nowNs, graceNs));
        lastAnswered.values().removeIf(send -> isOver(send, passed, nowNs, graceNs));
        long oldest = answered.stream().mapToLong(send -> send.slide).min().orElse(Long.MAX_VALUE);
        return awaitedSlides.values().stream().filter(slide -> slide > passed).reduce(oldest, Math::min);
    }

    void forgetAnswered() {
        answered.clear();
        lastAnswered.clear();
    }

    private static boolean isOver(Answered send, long passed, long nowNs, long graceNs) {
        return send.slide <= passed || nowNs - send.atNs >= (send.threadWentOn ? Offerers.SILENT_NS : graceNs);
    }
}
