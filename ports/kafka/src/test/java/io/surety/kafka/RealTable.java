package io.surety.kafka;

import io.surety.ingest.Extract;
import io.surety.ingest.Formats;
import io.surety.ingest.PartitionListener;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Room;
import io.surety.ingest.Stamp;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Ruling;
import io.surety.ingest.machine.TableExtracts;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.SlideLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A partition's own machine, for a table of one key. Its clock stands still, so no second closes. */
final class RealTable implements PartitionListener {
    static final long CLOCK_MS = 1500;

    private final StreamSchema schema;
    private final PartitionMachine machine;
    private long index;

    RealTable(StreamSchema schema) {
        this.schema = schema;
        SingleMachine host = new SingleMachine(1);
        SlideLog blocks = SlideLog.open(host.disk(), "blocks", host.loop());
        SlideLog spills = SlideLog.open(host.disk(), "spills", host.loop());
        machine = new PartitionMachine(
                new PartitionSpec(schema, 0, 1, schema.closedThrough(CLOCK_MS)), () -> blocks, () -> spills, this, 1);
    }

    Verdicts judge(ReadingBatch batch) {
        Command ingest = machine.ingestOf(new SentBatch(schema).load(batch.encode()), Stamp.NOW, CLOCK_MS, 0);
        Entry entry = new Entry(
                Formats.VERSION,
                List.of(),
                false,
                Room.MOST,
                List.of(ingest),
                CLOCK_MS,
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                List.of());
        PartitionMachine.Results results = (PartitionMachine.Results) machine.apply(++index, entry.encode(0));
        Ruling.Judged ruling = (Ruling.Judged) results.byCommand().getFirst();
        Verdicts.Builder verdicts = new Verdicts.Builder();
        for (int at = 0; at < ruling.rows().length; at++) {
            verdicts.add(
                    ruling.rows()[at], Verdict.valueOf(ruling.findings().get(at).name()), "");
        }
        return verdicts.build(batch.size());
    }

    /** Those after a time that a join would see, by their times. */
    NavigableMap<Long, String> changesFrom(long timeMs) {
        TreeMap<Long, String> changes = new TreeMap<>();
        for (long after = timeMs / 1000; machine.table().nextSlide(after) != Long.MAX_VALUE; ) {
            Extract extract = new TableExtracts(machine.table(), schema, HashRange.ALL, Integer.MAX_VALUE)
                    .next(after, 0, machine.table().nextSlide(after), false);
            for (byte[] bytes : extract.batches()) {
                ReadingBatch rows = ReadingBatch.decode(schema, bytes).inEffect();
                for (int row = 0; row < rows.size(); row++) {
                    changes.put(rows.longs(0)[row], rows.deletesKey(row) ? "deleted" : "" + rows.longs(2)[row]);
                }
            }
            after = extract.through();
        }
        return changes;
    }

    @Override
    public void slidesClosed() {}

    @Override
    public void restored() {}
}
