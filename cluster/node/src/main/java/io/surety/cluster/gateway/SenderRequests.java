package io.surety.cluster.gateway;

import io.surety.api.Declaration;
import io.surety.api.Release;
import io.surety.control.SenderCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.view.Announcer;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.mesh.Level;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes senders' progress to the controller, and answers an enrolment once the partitions know of it. Used on the main loop. */
final class SenderRequests {
    private static final int LONGEST_ID = 256;

    /** Of a stream's first so many enrolments. */
    private record Announcement(long enrolments, CompletableFuture<ControlState> done) {}

    private final Loop loop;
    private final ControlView control;
    private final Announcer announcer;
    private final Level level;
    private final Map<Long, Announcement> newestByStream = new HashMap<>();

    SenderRequests(Loop loop, ControlView control, Announcer announcer, Level level) {
        this.loop = loop;
        this.control = control;
        this.announcer = announcer;
        this.level = level;
    }

    CompletableFuture<Declaration> declare(StreamEntry stream, String sender, long through, @Nullable Long stamp) {
        check(stream, sender);
        SenderCalls.Declare call = new SenderCalls.Declare(stream.id(), sender, through);
        CompletableFuture<SenderCalls.StampedAnswer> answered = stamp == null || level.value() < Release.SECOND_LEVEL
                ? control.ask(SenderCalls.DECLARE, call, ControlView.PATIENCE_MS)
                        .thenApply(declared -> new SenderCalls.StampedAnswer(declared, 0))
                : control.ask(
                        SenderCalls.DECLARE_STAMPED, new SenderCalls.Stamped(call, stamp), ControlView.PATIENCE_MS);
        return Async.then(loop, answered, answer -> {
            SenderCalls.Declared declared = answer.declared();
            return declared == null
                    ? CompletableFuture.completedFuture(new Declaration(null, answer.stamp()))
                    : announce(stream.id(), declared)
                            .thenApply(_ -> new Declaration(declared.through(), answer.stamp()));
        });
    }

    /** The stream must be as it was after the request came. */
    CompletableFuture<ControlState> dismiss(StreamEntry stream, String sender) {
        check(stream, sender);
        return control.edit(
                SenderCalls.DISMISS,
                new SenderCalls.Dismiss(stream.id(), sender, stream.roster().enrolments()));
    }

    /** The call that made the enrolment may have failed before this step, at any node. */
    private CompletableFuture<ControlState> announce(long streamId, SenderCalls.Declared declared) {
        Announcement newest = newestByStream.get(streamId);
        if (newest == null || newest.enrolments < declared.number() || newest.done.isCompletedExceptionally()) {
            newest = new Announcement(declared.enrolments(), announcer.announce(declared.version()));
            newestByStream.keySet().removeIf(id -> control.map().stream(id).isEmpty());
            newestByStream.put(streamId, newest);
        }
        return newest.done;
    }

    private static void check(StreamEntry stream, String sender) {
        if (stream.derived()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is no stream " + stream.name());
        }
        if (sender.isEmpty() || sender.length() > LONGEST_ID || sender.chars().anyMatch(Character::isISOControl)) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "a sender's id is 1 to " + LONGEST_ID + " printable characters");
        }
    }
}
