package io.surety.server.watch;

import io.surety.api.Refusals;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a node's refusals: a new kind at once, and one that goes on as a sum each minute. */
public final class RefusalLog {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
    private static final long LOOKS_BETWEEN_REPEATS = 60;
    private static final int MAX_LINES_A_LOOK = 2;

    private record Logged(long count, long look) {}

    private final Refusals refusals;
    private final Consumer<String> out;
    private final Map<Refusals.Kind, Logged> logged = new HashMap<>();
    private long look;

    RefusalLog(Refusals refusals, Consumer<String> out) {
        this.refusals = refusals;
        this.out = out;
    }

    public static void start(Refusals refusals, ScheduledExecutorService executor) {
        var _ = executor.scheduleWithFixedDelay(new RefusalLog(refusals, LOG::warn)::look, 1, 1, TimeUnit.SECONDS);
    }

    /** The kinds that have waited longest go first, so that each gets its turn. */
    void look() {
        look++;
        Map<Long, String> streams = refusals.streams();
        logged.keySet().removeIf(kind -> !streams.containsKey(kind.streamId()));
        refusals.counts().stream()
                .filter(count -> count.count() > last(count).count && look - last(count).look >= LOOKS_BETWEEN_REPEATS)
                .sorted((one, other) -> Long.compare(last(one).look, last(other).look))
                .limit(MAX_LINES_A_LOOK)
                .toList()
                .forEach(count -> write(count, streams.getOrDefault(count.kind().streamId(), "")));
    }

    private Logged last(Refusals.Count count) {
        return logged.getOrDefault(count.kind(), new Logged(0, -LOOKS_BETWEEN_REPEATS));
    }

    private void write(Refusals.Count count, String stream) {
        out.accept("refused %s for %s as %s: %d, such as: %s"
                .formatted(
                        count.kind().unit().wireName(),
                        stream.isEmpty() ? "no known stream" : "stream " + stream,
                        count.kind().reason(),
                        count.count() - last(count).count,
                        count.detail()));
        logged.put(count.kind(), new Logged(count.count(), look));
    }
}
