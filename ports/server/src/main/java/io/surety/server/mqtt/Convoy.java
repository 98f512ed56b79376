package io.surety.server.mqtt;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.protocol.wire.Frame;
import io.surety.text.Chunk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Messages of the same keys that share one attempt, so that a backlog does not hold up its connection's other readings.
 * They have times in one second and travel in one batch, so none can be saved while one before it is late. Used on the
 * connection's loop.
 */
final class Convoy {
    /** One stream's rows of a message. */
    interface Member {
        long streamId();

        ReadingBatch readings();

        /** Whether all its rows need a time, and cannot have had one. */
        boolean mayFollow();

        /** Tries once to give its rows a time that is no later than this, and says whether it has. */
        CompletableFuture<Boolean> stampBy(long latestMs);

        /** Leaves it the outcome of its first attempt, to be dealt with in its turn. */
        void attempted(CompletableFuture<Verdicts> outcome);
    }

    static final Convoy NONE = new Convoy(List.of());

    private final List<Member> followers;

    private Convoy(List<Member> followers) {
        this.followers = followers;
    }

    /** Gives times to as many of those behind a message as fit in its second and its batch. */
    static CompletableFuture<Convoy> form(Member head, List<Member> behind) {
        StreamSchema schema = head.readings().schema();
        long latestMs = StreamSchema.slideOf(head.readings().latestMs()) * 1000 - 1;
        int rows = head.readings().size();
        List<CompletableFuture<Boolean>> stamped = new ArrayList<>();
        for (Member next : behind) {
            rows += next.readings().size();
            if (rows > Frame.maxRows(schema)
                    || next.streamId() != head.streamId()
                    || !next.readings().schema().equals(schema)
                    || !next.mayFollow()) {
                break;
            }
            stamped.add(next.stampBy(latestMs));
        }
        return CompletableFuture.allOf(stamped.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new Convoy(behind.subList(0, (int)
                        stamped.stream().takeWhile(CompletableFuture::resultNow).count())));
    }

    /** The latest time of a follower's row. */
    long latestMs() {
        return followers.isEmpty()
                ? Long.MIN_VALUE
                : followers.getLast().readings().latestMs();
    }

    /** Makes the attempt, and gives the head's verdicts. */
    CompletableFuture<Verdicts> send(Chunk head, Function<Chunk, CompletableFuture<Verdicts>> save) {
        if (followers.isEmpty()) {
            return save.apply(head);
        }
        ReadingBatch all = new ReadingBatch(head.readings().schema(), 0);
        all.addRows(head.readings());
        followers.forEach(follower -> all.addRows(follower.readings()));
        CompletableFuture<Verdicts> outcome = save.apply(OpenRows.chunkOf(all));
        int first = head.rows();
        for (Member follower : followers) {
            follower.attempted(share(outcome, first, follower.readings().size()));
            first += follower.readings().size();
        }
        return share(outcome, 0, head.rows());
    }

    private static CompletableFuture<Verdicts> share(CompletableFuture<Verdicts> outcome, int first, int rows) {
        return outcome.thenApply(all -> {
            Verdicts.Builder own = new Verdicts.Builder();
            for (Verdicts.Run run : all.runs()) {
                own.add(
                        Math.max(run.first() - first, 0),
                        Math.min(run.last() - first, rows - 1),
                        run.verdict(),
                        run.detail());
            }
            return own.build(rows);
        });
    }
}
