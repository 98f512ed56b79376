package io.surety.server.mqtt;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.request.Merger;
import io.surety.server.text.Chunk;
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

    /** @param lastCheck runs once the route is known, and throws if the rows must not leave */
    CompletableFuture<Verdicts> save(
            Topics known, StreamsView.Stream stream, Chunk chunk, Arrival arrival, Runnable lastCheck) {
        return known.targetOf(stream).thenCompose(target -> {
            lastCheck.run();
            return merger.save(target, chunk, false, arrival);
        });
    }

    /** Counts a message that a stream refuses whole. */
    Refusal refuse(String stream, SuretyException failure) {
        gateway.refusals().countRequest(stream, failure);
        return Refusal.of(stream, failure);
    }

    /** Counts a message whose outcome is unknown. */
    void giveUp(CompletableFuture<?> result, String stream, SuretyException unknown) {
        Failures.noteRefused(gateway, stream, unknown);
        result.completeExceptionally(unknown);
    }
}
