package io.surety.server.mqtt;

import io.surety.api.StreamsView;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SentBackException;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.merge.Sender;
import io.surety.server.request.Arrival;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.text.Chunk;
import io.surety.text.MessageReader;
import io.surety.text.MessageRows;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The messages for one stream that a loop read at one look at its sockets, which make their first attempt together, with
 * no futures or timers of their own. One that is not simply saved goes back to its inbox, to be dealt with alone.
 *
 * <p>They are read by the mappings that the node knows, and leave only once those prove to have been current.
 */
final class Round implements Sender {
    /** A round that has grown past this is not used again. */
    private static final int MAX_KEPT_ROWS = 1 << 15;

    /** Connecting may take any device this long. */
    private static final long LEAST_BEHIND_MS = 1_000;

    private final Desk desk;
    private final Publisher publisher;
    private final StreamsView.Stream stream;
    private final MessageReader reader;
    private final Consumer<Round> whenOver;
    private final MemoryBudget.Lease lease;
    private final ReadingBatch readings;

    /** By slide, how many connections have begun with it although it is old. */
    private final Map<Long, Integer> latecomers = new HashMap<>();

    private Arrival arrival;
    private long clockMs;
    private int messages;
    private long payloadBytes;
    private int unsettled;

    // By message. The rows of one end where those of the next start.
    private @Nullable Inbox[] inboxes = {};
    private long[] numbers = {};
    private String[] topics = {};
    private int[] unjudgedRows = {};
    private int[] firstRows = {0};
    private byte[][] payloads = {};

    private final BitSet hurried = new BitSet();

    private int[] messageOfRow = {};

    /** For each row that was not saved, its run or its failure. Written by the merger before it calls the row answered. */
    private volatile @Nullable Object @Nullable [] fates;

    Round(Desk desk, StreamsView.Stream stream, MessageReader reader, Consumer<Round> whenOver) {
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

    boolean add(Inbox inbox, long number, String topic, Topics.Destination destination, byte[] payload) {
        MessageRows rows;
        try {
            rows = destination.read(reader, payload, Delivery.MAX_ROWS);
        } catch (IOException | RuntimeException _) {
            // It is met again when the message is read alone.
            return false;
        }
        if (rows == null
                || rows.chunk().rows() == 0
                || !inbox.caller().confine(rows.chunk()).invalid().isEmpty()
                || !rows.needTime().isEmpty()) {
            return false;
        }
        int firstRow = readings.size();
        readings.addRows(rows.chunk().readings());
        int message = messages++;
        makeRoom();
        inboxes[message] = inbox;
        numbers[message] = number;
        topics[message] = topic;
        unjudgedRows[message] = readings.size() - firstRow;
        firstRows[messages] = readings.size();
        payloads[message] = payload;
        payloadBytes += payload.length;
        Arrays.fill(messageOfRow, firstRow, readings.size(), message);
        hurried.set(message, !inbox.turn.mayWait(stream.definition(), arrival.atNs(), clockMs, oldestMsFrom(firstRow)));
        note(inbox.turn, readings.longs(readings.schema().timeColumn())[readings.size() - 1]);
        return true;
    }

    private long oldestMsFrom(int firstRow) {
        long[] timesMs = readings.longs(readings.schema().timeColumn());
        long oldestMs = Long.MAX_VALUE;
        for (int row = firstRow; row < readings.size(); row++) {
            oldestMs = Math.min(oldestMs, timesMs[row]);
        }
        return oldestMs;
    }

    private void note(Turns.Turn turn, long timeMs) {
        if (!turn.hasSentReadings() && StreamSchema.slideOf(timeMs) * 1000 + LEAST_BEHIND_MS <= clockMs) {
            latecomers.merge(StreamSchema.slideOf(timeMs), 1, Integer::sum);
        }
        turn.note(stream.definition(), clockMs, timeMs);
    }

    private void makeRoom() {
        if (messages > inboxes.length) {
            int capacity = 2 * messages;
            inboxes = Arrays.copyOf(inboxes, capacity);
            numbers = Arrays.copyOf(numbers, capacity);
            topics = Arrays.copyOf(topics, capacity);
            unjudgedRows = Arrays.copyOf(unjudgedRows, capacity);
            firstRows = Arrays.copyOf(firstRows, capacity + 1);
            payloads = Arrays.copyOf(payloads, capacity);
        }
        if (readings.size() > messageOfRow.length) {
            messageOfRow = Arrays.copyOf(messageOfRow, 2 * readings.size());
        }
    }

    void leave(Topics readBy) {
        latecomers.forEach((slide, devices) -> {
            var _ = publisher.gateway.devicesCameBack(stream.id(), slide, devices);
        });
        latecomers.clear();
        unsettled = messages;
        if (messages == 0) {
            end();
        } else if (lease.tryTake(payloadBytes + 2 * MergedBatch.leastBytes(readings.schema(), readings.size()))) {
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
                publisher.merger.save(target, readings, this, this::paceOf, arrival);
            }
        });
    }

    /** Only a busy loop makes enough batches for a wait to save much. Its messages have had a short one, in the sockets. */
    private Merger.Pace paceOf(int row) {
        if (messages < Ticks.BUSY_SOCKETS) {
            return Merger.Pace.GATHERED;
        }
        return hurried.get(messageOfRow[row]) ? Merger.Pace.OWN : Merger.Pace.UNHURRIED;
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
        Chunk chunk = OpenRows.chunkOf(readings.select(IntStream.range(from, to).toArray()));
        return new Parcel.Attempt(stream, chunk, verdicts.build(to - from), failure);
    }

    private void giveBack(int message, Parcel.@Nullable Attempt attempt) {
        inboxOf(message).takeBack(numbers[message], topics[message], payloads[message], arrival, attempt);
    }

    private Inbox inboxOf(int message) {
        return Objects.requireNonNull(inboxes[message]);
    }

    private void end() {
        lease.release();
        Arrays.fill(inboxes, 0, messages, null);
        Arrays.fill(topics, 0, messages, null);
        Arrays.fill(payloads, 0, messages, null);
        hurried.clear();
        payloadBytes = 0;
        readings.truncate(0);
        messages = 0;
        fates = null;
        if (messageOfRow.length <= MAX_KEPT_ROWS) {
            whenOver.accept(this);
        }
    }
}
