package io.surety.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeBodiesTest {
    private long nowMs;
    private final LargeBodies bodies = new LargeBodies(() -> nowMs);
    private final List<CompletableFuture<String>> begun = new ArrayList<>();

    @Test
    void aStreamsBodiesTakeTurnsAndHoldUpNoOtherStream() {
        var replies = Stream.generate(() -> post(1)).limit(6).toList();
        assertThat(begun).hasSize(4);
        var _ = post(2);
        assertThat(begun).hasSize(5);

        begun.get(0).complete("saved");
        begun.get(1).completeExceptionally(new IllegalStateException("failed"));
        assertThat(replies.getFirst()).isCompletedWithValue("saved");
        assertThat(begun).hasSize(7);
    }

    @Test
    void aBodyThatHasWaitedTooLongIsRefusedUnparsed() {
        var stale = Stream.generate(() -> post(1)).limit(5).toList().getLast();
        nowMs += 3_600_000;
        var fresh = post(1);
        begun.getFirst().complete("saved");

        assertThat(Failures.explain(stale.exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(begun).hasSize(5);
        begun.getLast().complete("fresh");
        assertThat(fresh).isCompletedWithValue("fresh");
    }

    /** Those that wait hold the budget that all streams' requests share. */
    @Test
    void aLineThatIsFullRefusesAtOnce() {
        var replies = Stream.generate(() -> post(1)).limit(13).toList();
        assertThat(replies.subList(0, 12)).noneMatch(CompletableFuture::isDone);
        assertThat(Failures.explain(replies.getLast().exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);

        begun.getFirst().complete("saved");
        assertThat(post(1)).isNotDone();
    }

    @Test
    void fewerAreBegunWhilePartitionsPushThemBack() {
        var replies = Stream.generate(() -> post(1)).limit(8).toList();
        List.copyOf(begun).forEach(body -> body.completeExceptionally(MemoryBudget.exhausted()));
        assertThat(replies.subList(4, 8)).noneMatch(CompletableFuture::isDone);
        assertThat(running()).hasSize(1);

        for (int saved = 0; saved < 64; saved++) {
            var _ = post(1);
            running().getFirst().complete("saved");
        }
        assertThat(running()).hasSize(4);
    }

    @Test
    void aQuickFailoverSlowsNothingButTimeOutsDo() {
        var _ = Stream.generate(() -> post(1)).limit(12).toList();
        running().forEach(body -> body.completeExceptionally(SuretyException.unavailable("a new leader")));
        assertThat(running()).hasSize(4);

        nowMs += 1_000;
        running().forEach(body -> body.completeExceptionally(SuretyException.unavailable("no answer")));
        assertThat(running()).hasSize(1);
    }

    private List<CompletableFuture<String>> running() {
        return begun.stream().filter(body -> !body.isDone()).toList();
    }

    private CompletableFuture<String> post(long stream) {
        return bodies.inTurn(stream, 5_000, 30 << 20, () -> {
            begun.add(new CompletableFuture<>());
            return begun.getLast();
        });
    }
}
