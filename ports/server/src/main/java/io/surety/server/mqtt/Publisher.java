package io.surety.server.mqtt;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.kept.KeptMessage;
import io.surety.server.request.Failures;
import io.surety.server.request.Merger;
import java.util.concurrent.CompletableFuture;

/** The way from messages to streams, which all of a node's connections share. Thread-safe. */
final class Publisher {
    final Gateway gateway;
    final CurrentStreams currentStreams;
    final SessionGroups sessions;
    final OwedEndings endings;
    final Merger merger;
    private volatile Topics topics;

    Publisher(Gateway gateway, Merger merger) {
        this.sessions = new SessionGroups(gateway.sessions());
        this.endings = new OwedEndings(sessions);
        this.gateway = gateway;
        this.merger = merger;
        this.currentStreams = new CurrentStreams(gateway);
        this.topics = new Topics(gateway, gateway.streams(), null);
    }

    Topics topicsOf(StreamsView view) {
        Topics known = topics;
        if (known.version != view.version()) {
            known = new Topics(gateway, view, known);
            topics = known;
        }
        return known;
    }

    boolean anyMappingStamps() {
        return topicsOf(gateway.streams()).anyStamps;
    }

    /** Counts a message that a stream refuses whole. */
    Refusal refuse(String stream, SuretyException failure) {
        gateway.refusals().countRequest(stream, failure);
        return Refusal.of(stream, failure);
    }

    /** The same for one that it cannot read. The detail may quote the payload, and counts are shown more widely than that. */
    Refusal refuseUnread(String stream, String topic, SuretyException failure) {
        boolean mayQuote = failure.code() == ErrorCode.BAD_REQUEST && KeptMessage.isDevicesOwn(topic);
        gateway.refusals()
                .countRequest(stream, mayQuote ? new SuretyException(failure.code(), KeptMessage.UNREADABLE) : failure);
        return Refusal.of(stream, failure);
    }

    /** Counts a message whose outcome is unknown. */
    void giveUp(CompletableFuture<?> result, String stream, SuretyException unknown) {
        Failures.noteRefused(gateway, stream, unknown);
        result.completeExceptionally(unknown);
    }
}
