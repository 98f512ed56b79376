package io.surety.server.mqtt;

import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Caller;
import io.surety.server.kept.KeptMessage;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.text.MessageReader;
import io.surety.text.MessageRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one message to the verdicts of every stream that wants it. Each stream reads it once, by mappings that are known
 * to be current, since a retry that read it another way could save a second reading.
 */
final class Delivery {
    static final int MAX_ROWS = 10_000;

    /** A refusal for each stream that did not save all of the message. It fails if that is unknown. */
    final CompletableFuture<List<Refusal>> result = new CompletableFuture<>();

    private final Publisher publisher;
    private final Message message;
    private final Visit visit;
    private final MemoryBudget.Lease lease;
    private final List<Parcel> parcels = new ArrayList<>(1);
    private final CompletableFuture<Void> read = new CompletableFuture<>();
    private CompletableFuture<?> turnToRead = CompletableFuture.completedFuture(null);

    Delivery(Publisher publisher, Visit visit, MemoryBudget.Lease lease) {
        this.publisher = publisher;
        this.message = visit.publication().message;
        this.visit = visit;
        this.lease = lease;
    }

    void start() {
        turnToRead = visit.device().keyOrder.turnToRead(read);
        readWhenCurrent();
    }

    private void inTurn(Runnable step) {
        var _ = turnToRead.whenCompleteAsync(
                (_, earlierGivenUp) -> {
                    if (earlierGivenUp != null && visit.mayBeSentAgain()) {
                        giveUp(Topics.streamNamedBy(message.topic()), Failures.explain(earlierGivenUp));
                    } else {
                        step.run();
                    }
                },
                visit.loop());
    }

    private void readWhenCurrent() {
        publisher.currentStreams.check(thrown -> inTurn(() -> {
            if (thrown == null) {
                readAndSend(publisher.gateway.streams());
            } else {
                retryOrGiveUp(Topics.streamNamedBy(message.topic()), Failures.explainIngest(thrown));
            }
        }));
    }

    void resume(Parcel.Attempt first) {
        lease.overdraw(Merger.bytesHeldBy(first.chunk()));
        MessageRows rows = new MessageRows(first.chunk(), new BitSet(0));
        parcels.add(new Parcel(publisher, first.stream(), rows, StreamsView.UNKNOWN_CLOCK));
        var _ = parcels.getFirst().resume(visit, first).whenComplete((_, thrown) -> finish(thrown));
    }

    /** A stream that the token may not send to is as if it were not there. */
    private void readAndSend(StreamsView view) {
        Caller caller = visit.device().caller;
        SuretyException lapse = caller.lapse();
        if (lapse != null) {
            read.complete(null);
            result.complete(List.of(publisher.refuse(Topics.streamNamedBy(message.topic()), lapse)));
            return;
        }
        for (Topics.Destination destination : publisher.topicsOf(view).destinationsOf(message.topic())) {
            StreamsView.Stream stream = destination.stream();
            try {
                if (caller.maySend(stream.name()) && parcels.stream().noneMatch(parcel -> parcel.isFor(stream))) {
                    read(destination, view);
                }
            } catch (RuntimeException e) {
                // Even after a defect nothing was sent, and the same message would only fail again.
                SuretyException failure = Failures.explain(e);
                if (failure.code().retryable()) {
                    retryOrGiveUp(stream.name(), failure);
                    return;
                }
                parcels.add(
                        new Parcel(publisher, stream, publisher.refuseUnread(stream.name(), message.topic(), failure)));
            }
        }
        var _ = CompletableFuture.allOf(
                        parcels.stream().map(parcel -> parcel.deliver(visit)).toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, thrown) -> finish(thrown));
        read.complete(null);
    }

    private void read(Topics.Destination destination, StreamsView view) {
        if (message.packetBytes() > Device.MAX_PACKET_BYTES) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE, "a message may have " + (Device.MAX_PACKET_BYTES >> 10) + " KiB at most");
        }
        MessageRows rows;
        try {
            StreamsView.Stream stream = destination.stream();
            MessageReader reader = new MessageReader(stream.definition(), () -> view.clockMs(stream.id()));
            rows = destination.read(reader, message.payload(), MAX_ROWS + 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (rows == null) {
            return;
        } else if (rows.chunk().rows() > MAX_ROWS) {
            throw new SuretyException(ErrorCode.TOO_LARGE, "a message may hold " + MAX_ROWS + " rows at most");
        }
        rows = rows.keeping(visit.device().caller.confine(rows.chunk()));
        lease.take(Merger.bytesHeldBy(rows.chunk()));
        long arrivalMs = rows.needTime().isEmpty()
                ? StreamsView.UNKNOWN_CLOCK
                : arrivalMs(destination.stream().id(), view);
        parcels.add(new Parcel(publisher, destination.stream(), rows, arrivalMs));
    }

    /** A wall clock is read as the packet was, to tell apart messages that then waited together. */
    private long arrivalMs(long streamId, StreamsView current) {
        StreamsView then = visit.arrival().streams();
        boolean wasWall = then.streams().stream()
                .anyMatch(known -> known.id() == streamId && known.definition().wallClock());
        long thenMs = wasWall ? then.clockMs(streamId) : StreamsView.UNKNOWN_CLOCK;
        return thenMs != StreamsView.UNKNOWN_CLOCK ? thenMs : current.clockMs(streamId);
    }

    private void finish(@Nullable Throwable thrown) {
        if (thrown != null) {
            result.completeExceptionally(thrown);
        } else if (parcels.removeIf(Parcel::streamIsGone)) {
            // Another may have taken its place.
            readWhenCurrent();
        } else if (parcels.isEmpty()) {
            result.complete(List.of(unwanted()));
        } else {
            result.complete(parcels.stream()
                    .flatMap(parcel -> Stream.ofNullable(parcel.refusal()))
                    .toList());
        }
    }

    private Refusal unwanted() {
        String stream = Topics.streamNamedBy(message.topic());
        return publisher.refuse(
                stream,
                new SuretyException(
                        ErrorCode.NOT_FOUND,
                        stream.isEmpty()
                                ? KeptMessage.NO_STREAM_TAKES_IT + ": its topic is not streams/NAME/csv or"
                                        + " streams/NAME/ndjson, and no stream's mqtt mapping fits it"
                                : "there is no stream " + stream));
    }

    private void retryOrGiveUp(String stream, SuretyException failure) {
        if (!visit.retry(Visit.RETRY_MS, this::readWhenCurrent)) {
            giveUp(stream, failure);
        }
    }

    private void giveUp(String stream, SuretyException failure) {
        read.completeExceptionally(failure);
        publisher.giveUp(result, stream, failure);
    }
}
