package io.surety.kafka;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.text.Chunk;
import io.surety.text.Messages;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/** The records of one put, and of any that it absorbs, until each reading has a verdict and each refusal has been recorded. */
final class Delivery {
    /** About what Connect holds for a record, beside its value. */
    private static final int RECORD_BYTES = 512;

    private static final int MAX_REASONS = 10;
    private static final long CLOCK_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Letter(SinkRecord record, String reasons) {}

    private final List<SinkRecord> records;
    private final Offsets offsets;
    private final Sender sender;
    /** For each partition, the offset after its last record here. */
    private final Map<TopicPartition, Long> ends = new HashMap<>();
    /** By the record's index. */
    private final Map<Integer, List<String>> reasons = new TreeMap<>();

    /** The records with a reading in the future, which is the one refusal that a replay may not repeat, and no letter yet. */
    private final ArrayDeque<Letter> early = new ArrayDeque<>();

    private boolean anyWasEarly;

    private ReadingBatch readings;

    /** For each reading, the index of its record and its row there. */
    private int[] recordOf = new int[0];

    private int[] rowOf = new int[0];
    private long bytes;
    private CompletableFuture<Verdicts> verdicts;
    private long sentNs;
    /** The letters that have been started, and are not known to be written. */
    private final ArrayDeque<Future<Void>> reports = new ArrayDeque<>();

    Delivery(Collection<SinkRecord> given, StreamSchema schema, RecordText.Form form, Offsets offsets, Sender sender) {
        this.records = List.copyOf(given);
        this.readings = new ReadingBatch(schema, given.size());
        this.offsets = offsets;
        this.sender = sender;
        Messages messages = new Messages(schema);
        for (int index = 0; index < records.size(); index++) {
            SinkRecord record = records.get(index);
            bytes += RECORD_BYTES;
            offsets.begin(partitionOf(record), record.originalKafkaOffset());
            ends.put(partitionOf(record), record.originalKafkaOffset() + 1);
            if (offsets.wasRefusedAsFuture(record)) {
                refuse(index, "future: a reading was ahead of the clock when this record was first judged");
            } else {
                read(index, form, messages);
            }
        }
        verdicts = send();
    }

    static TopicPartition partitionOf(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }

    Map<TopicPartition, Long> ends() {
        return ends;
    }

    /** Returns whether it has a send with readings of these partitions that may still be repeated. */
    boolean revoke(Collection<TopicPartition> partitions) {
        boolean any = ends.keySet().removeAll(partitions);
        forgetRevokedEarly();
        return any && isUnjudged();
    }

    /** Whoever has a revoked partition now will judge its records again, perhaps when their time has come. */
    private void forgetRevokedEarly() {
        early.removeIf(letter -> !ends.containsKey(partitionOf(letter.record())));
    }

    /** After its send was abandoned. Readings of revoked partitions are left out. */
    void sendAgain() {
        if (isUnjudged()) {
            int[] kept = IntStream.range(0, readings.size())
                    .filter(reading -> ends.containsKey(partitionOf(records.get(recordOf[reading]))))
                    .toArray();
            readings = readings.select(kept);
            recordOf = Arrays.stream(kept).map(reading -> recordOf[reading]).toArray();
            rowOf = Arrays.stream(kept).map(reading -> rowOf[reading]).toArray();
            verdicts = send();
        }
    }

    private boolean isUnjudged() {
        return verdicts.state() != Future.State.SUCCESS;
    }

    private CompletableFuture<Verdicts> send() {
        sentNs = System.nanoTime();
        return readings.size() == 0 ? CompletableFuture.completedFuture(Verdicts.allSaved(0)) : sender.send(readings);
    }

    boolean hasReadings() {
        return readings.size() > 0;
    }

    /** Whether a reading that it refused could be saved, if the record were judged again. */
    boolean mustNotBeReplayed() {
        return anyWasEarly && !offsets.keepsNotes();
    }

    long bytes() {
        return bytes;
    }

    /** Whether it has its verdicts by the deadline. Throws if it never can. */
    boolean awaitVerdicts(long deadlineNs) throws InterruptedException {
        if (!verdicts.isDone()) {
            sender.renewIf(offsets::proveOwnership);
        }
        try {
            verdicts.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof SuretyException failure)
                    || !(failure.code().retryable() || failure.code() == ErrorCode.CONFLICT)) {
                throw new ConnectException("cannot send readings: " + e.getCause(), e.getCause());
            } else if (failure.code().retryable() || System.nanoTime() - sentNs >= CLOCK_RETRY_NS) {
                verdicts = send();
            } else {
                // The stream's manual clock has yet to be set.
                TimeUnit.NANOSECONDS.sleep(deadlineNs - System.nanoTime());
            }
            return false;
        }
    }

    /** Once it has its verdicts, starts the letters that need no note. */
    void report(DeadLetters deadLetters) {
        BitSet future = new BitSet();
        for (Verdicts.Run run : verdicts.resultNow().runs()) {
            for (int reading = run.first(); run.verdict().refused() && reading <= run.last(); reading++) {
                if (run.verdict() == Verdict.FUTURE) {
                    future.set(recordOf[reading]);
                }
                refuse(recordOf[reading], rowOf[reading], run.verdict(), run.detail());
            }
        }
        anyWasEarly = !future.isEmpty();
        reasons.forEach((index, each) -> {
            Letter letter = new Letter(records.get(index), String.join("\n", each));
            if (future.get(index)) {
                early.add(letter);
            } else {
                write(letter, deadLetters);
            }
        });
        forgetRevokedEarly();
    }

    /** Whether the letters that it has started are written by the deadline. Throws if one never will be. */
    boolean awaitLetters(long deadlineNs) throws InterruptedException {
        try {
            while (!reports.isEmpty()) {
                reports.element().get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
                reports.remove();
            }
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            throw new ConnectException("cannot write a refused record to the dead-letter topic", e.getCause());
        }
    }

    /** Whether any `future` letter has yet to be started. */
    boolean hasEarly() {
        return !early.isEmpty();
    }

    /** Takes over what is left of the next delivery, if that is only early records, and one note may hold those of both. */
    boolean absorb(Delivery next) throws InterruptedException {
        if (early.size() + next.early.size() > Offsets.MAX_NOTED || !next.awaitLetters(System.nanoTime())) {
            return false;
        }
        early.addAll(next.early);
        ends.putAll(next.ends);
        bytes += next.bytes;
        return true;
    }

    /**
     * Notes some early records, and starts their letters. All earlier deliveries must be finished, and its own letters so
     * far written. Returns false if Kafka did not take the note.
     */
    boolean reportEarly(DeadLetters deadLetters) {
        List<Letter> next = nextToNote();
        if (!offsets.noteAsFuture(next.stream().map(Letter::record).toList())) {
            return false;
        }
        next.forEach(_ -> write(early.remove(), deadLetters));
        return true;
    }

    private List<Letter> nextToNote() {
        List<Letter> next = new ArrayList<>();
        Map<TopicPartition, Long> firsts = new HashMap<>();
        for (Letter letter : early) {
            long offset = letter.record().originalKafkaOffset();
            boolean near = offset - firsts.computeIfAbsent(partitionOf(letter.record()), _ -> offset) < FutureNote.SPAN;
            if (next.size() >= (near ? Offsets.MAX_NOTED : FutureNote.FEW)) {
                break;
            }
            next.add(letter);
        }
        return next;
    }

    private void read(int index, RecordText.Form form, Messages messages) {
        try {
            Conversion conversion = new Conversion(records.get(index), form);
            RecordText text = conversion.text();
            Rank rank = readings.schema().ofTable() ? offsets.rankOf(records.get(index), text == null) : null;
            if (text == null) {
                if (!readings.schema().ofTable()) {
                    // A tombstone means nothing to a stream.
                    return;
                }
                text = Tombstone.rowOf(records.get(index), readings.schema(), form.stages());
            }
            bytes += text.bytes().length;
            Chunk chunk = messages.read(text.format(), text.bytes(), Integer.MAX_VALUE);
            if (chunk.rows() == 0) {
                refuse(index, "invalid: the value holds no reading");
            }
            String remark = chunk.invalid().isEmpty() ? "" : Doubt.remarkOn(text);
            chunk.invalid().forEach(run -> refuse(index, run.first(), Verdict.INVALID, run.detail() + remark));
            int size = readings.size() + chunk.readings().size();
            if (size > recordOf.length) {
                recordOf = Arrays.copyOf(recordOf, 2 * size);
                rowOf = Arrays.copyOf(rowOf, 2 * size);
            }
            for (int reading = 0; reading < chunk.readings().size(); reading++) {
                String problem = conversion.problemWith(chunk.readings(), reading);
                if (problem != null) {
                    refuse(index, chunk.rowOfReading()[reading], Verdict.INVALID, problem);
                    continue;
                }
                recordOf[readings.size()] = index;
                rowOf[readings.size()] = chunk.rowOfReading()[reading];
                readings.addRow(chunk.readings(), reading);
                readings.setRank(readings.size() - 1, rank);
            }
        } catch (SuretyException | IOException e) {
            refuse(index, "invalid: " + e.getMessage());
        } catch (RuntimeException defect) {
            // The same record would fail again at every restart, and hold up all that follow it.
            refuse(index, "invalid: the value cannot be read: " + defect);
        }
    }

    private void write(Letter letter, DeadLetters deadLetters) {
        reports.add(deadLetters.write(letter.record(), letter.reasons()));
    }

    private void refuse(int index, int row, Verdict verdict, String detail) {
        refuse(index, verdict.wireName() + " (row " + (row + 1) + "): " + detail);
    }

    private void refuse(int index, String reason) {
        List<String> each = reasons.computeIfAbsent(index, _ -> new ArrayList<>());
        if (each.size() <= MAX_REASONS) {
            each.add(each.size() < MAX_REASONS ? reason : "and more");
        }
    }
}
