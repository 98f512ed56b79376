package io.surety.server.mqtt;

import io.surety.api.StreamsView;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SentBackException;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.merge.Sender;
import io.surety.server.request.Arrival;
import io.surety.server.request.MemoryBudget;
import io.surety.server.text.Chunk;
import io.surety.server.text.PlainMessages;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The messages for one stream that a loop read at one look at its sockets, which make their first attempt together and
 * have no objects of their own. One that is not simply saved goes back to its inbox, to be dealt with alone.
 *
 * <p>They are read by the mappings that the node knows, and leave only once those prove to have been current.
 */
final class Round implements Sender {
    /** A round that has grown past this is not used again. */
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private final Desk desk;
    private final Publisher publisher;
    private final StreamsView.Stream stream;
    private final PlainMessages reader;
    private final Consumer<Round> whenOver;
    private final MemoryBudget.Lease lease;
    private final ReadingBatch readings;
    private Arrival arrival;
    private long clockMs;
    private int messages;
    private int unsettled;

    // By message. The rows and payload of one end where those of the next start.
    private @Nullable Inbox[] inboxes = {};
    private long[] numbers = {};
    private String[] topics = {};
    private int[] unjudgedRows = {};
    private int[] firstRows = {0};
    private int[] firstBytes = {0};
    private byte[] payloads = {};

    private int[] messageOfRow = {};

    /** For each row that was not saved, its run or its failure. Written by the merger before it calls the row answered. */
    private volatile @Nullable Object @Nullable [] fates;

    Round(Desk desk, StreamsView.Stream stream, PlainMessages reader, Consumer<Round> whenOver) {
        this.desk = desk;
        this.stream = stream;
        this.reader = reader;
        this.whenOver = whenOver;
        publisher = desk.port.publisher;
        lease = desk.port.budget.lease();
        readings = new ReadingBatch(stream.definition().schema(), 0);
        arrival = Arrival.now(publisher.gateway);
    }

    void begin(Arrival first) {
        arrival = first;
        clockMs = first.streams().clockMs(stream.id());
    }

    boolean add(Inbox inbox, long number, String topic, Topics.Destination to, byte[] payload, int from, int end) {
        int firstRow = firstRows[messages];
        if (!reader.read(to.mappings(), to.ownFormat(), to.levels(), payload, from, end, readings)
                || readings.size() - firstRow > Delivery.MAX_ROWS) {
            readings.truncate(firstRow);
            return false;
        }
        int message = messages++;
        makeRoom(firstBytes[message] + end - from);
        inboxes[message] = inbox;
        numbers[message] = number;
        topics[message] = topic;
        unjudgedRows[message] = readings.size() - firstRow;
        firstRows[messages] = readings.size();
        firstBytes[messages] = firstBytes[message] + end - from;
        System.arraycopy(payload, from, payloads, firstBytes[message], end - from);
        Arrays.fill(messageOfRow, firstRow, readings.size(), message);
        inbox.turn.note(
                stream.definition(), clockMs, readings.longs(readings.schema().timeColumn())[readings.size() - 1]);
        return true;
    }

    private void makeRoom(int payloadBytes) {
        if (messages > inboxes.length) {
            int capacity = 2 * messages;
            inboxes = Arrays.copyOf(inboxes, capacity);
            numbers = Arrays.copyOf(numbers, capacity);
            topics = Arrays.copyOf(topics, capacity);
            unjudgedRows = Arrays.copyOf(unjudgedRows, capacity);
            firstRows = Arrays.copyOf(firstRows, capacity + 1);
            firstBytes = Arrays.copyOf(firstBytes, capacity + 1);
        }
        if (payloadBytes > payloads.length) {
            payloads = Arrays.copyOf(payloads, 2 * Integer.highestOneBit(payloadBytes));
        }
        if (readings.size() > messageOfRow.length) {
            messageOfRow = Arrays.copyOf(messageOfRow, 2 * readings.size());
        }
    }

    void leave(Topics readBy) {
        unsettled = messages;
        if (messages == 0) {
            end();
        } else if (lease.tryTake(
                2 * (firstBytes[messages] + MergedBatch.leastBytes(readings.schema(), readings.size())))) {
            publisher.currentStreams.check(thrown -> send(readBy, thrown));
        } else {
            giveAllBack();
        }
    }

    /** On any thread. */
    private void send(Topics readBy, @Nullable Throwable unchecked) {
        Topics current = publisher.topicsOf(publisher.gateway.streams());
        if (unchecked != null || !current.readsAs(readBy)) {
            desk.loop.execute(this::giveAllBack);
            return;
        }
        var _ = current.targetOf(stream).whenComplete((target, thrown) -> {
            if (thrown != null || (arrival.heldUp() && arrival.anyRowWasAhead(stream.id(), readings))) {
                desk.loop.execute(this::giveAllBack);
            } else {
                // So many have had their wait already, in the sockets.
                publisher.merger.save(target, readings, this, messages >= Ticks.BUSY_SOCKETS, arrival);
            }
        });
    }

    private void giveAllBack() {
        for (int message = 0; message < messages; message++) {
            giveBack(message, null);
        }
        end();
    }

    @Override
    public void note(int row, Verdicts.Run run) {
        fates()[row] = run;
    }

    @Override
    public void fail(int row, SuretyException failure) {
        fates()[row] = failure;
    }

    private @Nullable Object[] fates() {
        @Nullable Object[] known = fates;
        if (known == null) {
            known = new Object[readings.size()];
            fates = known;
        }
        return known;
    }

    @Override
    public void answered(int[] rows, int from, int to) {
        desk.loop.execute(() -> settle(rows, from, to));
    }

    /** All are settled before any is answered, so that a connection gets one write. */
    private void settle(int[] rows, int from, int to) {
        for (int at = from; at < to; at++) {
            int message = messageOfRow[rows[at]];
            if (--unjudgedRows[message] == 0) {
                unsettled--;
                settle(message);
            }
        }
        for (int at = from, last = -1; at < to; at++) {
            int message = messageOfRow[rows[at]];
            if (message != last && unjudgedRows[message] == 0) {
                inboxOf(message).answerInOrder();
            }
            last = message;
        }
        if (unsettled == 0) {
            end();
        }
    }

    private void settle(int message) {
        @Nullable Object[] known = fates;
        for (int row = firstRows[message]; known != null && row < firstRows[message + 1]; row++) {
            if (known[row] instanceof Verdicts.Run run ? run.verdict().refused() : known[row] != null) {
                giveBack(message, attemptOf(firstRows[message], firstRows[message + 1], known));
                return;
            }
        }
        inboxOf(message).saved(numbers[message]);
    }

    private Parcel.Attempt attemptOf(int from, int to, @Nullable Object[] known) {
        Verdicts.Builder verdicts = new Verdicts.Builder();
        SuretyException failure = null;
        for (int row = from; row < to; row++) {
            if (known[row] instanceof Verdicts.Run run) {
                verdicts.add(row - from, run.verdict(), run.detail());
            } else if (known[row] instanceof SuretyException cause && !(failure instanceof SentBackException)) {
                failure = cause;
            }
        }
        Chunk chunk = new Chunk(
                readings.select(IntStream.range(from, to).toArray()),
                IntStream.range(0, to - from).toArray(),
                List.of(),
                new long[to - from],
                List.of());
        return new Parcel.Attempt(stream, chunk, verdicts.build(to - from), failure);
    }

    private void giveBack(int message, Parcel.@Nullable Attempt attempt) {
        byte[] payload = Arrays.copyOfRange(payloads, firstBytes[message], firstBytes[message + 1]);
        inboxOf(message).takeBack(numbers[message], topics[message], payload, arrival, attempt);
    }

    private Inbox inboxOf(int message) {
        return Objects.requireNonNull(inboxes[message]);
    }

    private void end() {
        lease.release();
        Arrays.fill(inboxes, 0, messages, null);
        readings.truncate(0);
        messages = 0;
        fates = null;
        if (payloads.length <= MAX_KEPT_BYTES) {
            whenOver.accept(this);
        }
    }
}
