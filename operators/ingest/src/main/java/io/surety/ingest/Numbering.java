package io.surety.ingest;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.keys.KeyIds;
import io.surety.protocol.keys.KeyedRows;
import io.surety.protocol.keys.NumberedBatch;
import io.surety.protocol.keys.Run;
import io.surety.protocol.keys.RunPacker;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.RowBuffers;
import java.util.List;

/** A leader's dealings in key ids: it checks a sender's, numbers the keys that came in full, and tells the sender of those. */
final class Numbering {
    /** Senders stop using an id so many slides before the floor can reach it, since their news is never quite fresh. */
    private static final int NOTICE_SLIDES = 30;

    private final PartitionMachine machine;
    private final BlockStore store;
    private final StreamSchema schema;
    private final RowChecks checks;
    private final int columnCount;

    Numbering(PartitionMachine machine) {
        this.machine = machine;
        store = machine.store();
        schema = machine.spec().schema();
        checks = new RowChecks(schema);
        columnCount = KeyedRows.columnsOf(schema).length;
    }

    /** Whether a batch's ids are this partition's, and still mean the keys that its sender takes them for. */
    boolean trusts(NumberedBatch sent) {
        int lastId = -1;
        for (Run run : sent.runs()) {
            lastId = Math.max(lastId, run.lastId());
        }
        boolean ours = sent.table() != NumberedBatch.NO_TABLE && sent.table() == machine.tableName();
        return sent.runs().isEmpty()
                || (ours && sent.holdsAt(store.floor()) && lastId < store.keys().idLimit());
    }

    SuretyException stale() {
        return new SuretyException(
                ErrorCode.STALE_KEY_IDS,
                "partition " + machine.spec().partition() + " cannot vouch for the batch's key ids; send its keys");
    }

    /** Whether all the runs' values are valid. Throws if a run is malformed. */
    boolean verify(List<Run> runs) {
        KeyedRows rows = RowBuffers.of(store.buffers()).forRun(columnCount);
        boolean valid = true;
        for (Run run : runs) {
            valid &= checks.allValid(run.slide(), run.verify(rows));
        }
        return valid;
    }

    /** Whether any key of a run has a reading in its slide or later. */
    boolean mayHaveBeenSaved(Run run) {
        long startMs = StreamSchema.startMs(run.slide());
        long reaching = 0;
        if (run.isBitmap()) {
            for (int word = run.firstId() >>> 6; word <= run.lastId() >>> 6; word++) {
                reaching |= store.keys().reaching(word, run.word(word), startMs);
            }
        } else {
            int[] ids = run.decodeStamps(RowBuffers.of(store.buffers()).forRun(columnCount))
                    .ids();
            for (int row = 0; row < run.rows(); row++) {
                reaching |= store.keys().reaching(ids[row] >>> 6, 1L << ids[row], startMs);
            }
        }
        return reaching != 0;
    }

    /** All the rows of a batch that was trusted, with their keys. Throws if its ids have gone stale since. */
    ReadingBatch withKeys(NumberedBatch sent) {
        ReadingBatch all = new ReadingBatch(schema, sent.rows());
        sent.runs().forEach(run -> addWithKeys(run, sent.activeAfter(), all));
        ReadingBatch strangers = load(sent.strangers());
        for (int row = 0; row < strangers.size(); row++) {
            all.addRow(strangers, row);
        }
        return all;
    }

    void addWithKeys(Run run, long activeAfter, ReadingBatch batch) {
        int at = batch.size();
        int[] ids = buffers().packer.unpack(run, batch);
        for (int row = 0; row < run.rows(); row++) {
            // A leader that has been deposed may not have heard that the id has passed to the sender's key.
            if (store.floor() > activeAfter || store.keys().newestSlide(ids[row]) <= activeAfter) {
                throw stale();
            }
            store.keys().copyKey(ids[row], batch, at + row);
        }
    }

    /** Decodes a batch of keys into the loop's buffer. */
    ReadingBatch load(byte[] encoded) {
        ReadingBatch batch = buffers().readings;
        batch.load(encoded);
        return batch;
    }

    /**
     * The slide for {@link #number}. Earlier entries have earlier stamps, so they cannot raise the floor past what is forgotten
     * by a batch's arrival; one more slide allows for a clock that steps back.
     */
    long activeAfter(long arrivalMs) {
        return Math.max(store.floor(), machine.forgottenThrough(Math.max(machine.clockMs(), arrivalMs)) + 1);
    }

    /** Packs the valid rows whose keys have a reading past a slide. */
    RunPacker.Packed number(ReadingBatch batch, boolean allValid, long activeAfter) {
        HashKeyTable keys = store.keys();
        int[] ids = buffers().ids(batch.size());
        keys.findAll(batch, ids);
        long activeFromMs = StreamSchema.startMs(activeAfter + 1);
        for (int row = 0; row < batch.size(); row++) {
            int id = ids[row];
            if (id != HashKeyTable.ABSENT
                    && (keys.reaching(id >>> 6, 1L << id, activeFromMs) == 0
                            || (!allValid && checks.problem(batch, row) != null))) {
                ids[row] = HashKeyTable.ABSENT;
            }
        }
        return buffers().packer.pack(batch, ids);
    }

    boolean allValid(ReadingBatch batch) {
        return checks.allValid(batch);
    }

    boolean isValid(ReadingBatch batch, int row) {
        return checks.problem(batch, row) == null;
    }

    /** What the sender of a trusted batch is told, once it has been judged. */
    KeyIds tell(NumberedBatch sent) {
        ReadingBatch strangers = load(sent.strangers());
        int[] found = buffers().ids(strangers.size());
        store.keys().findAll(strangers, found);
        long[] ids = new long[strangers.size()];
        long[] newestSlides = new long[ids.length];
        for (int row = 0; row < ids.length; row++) {
            ids[row] = found[row];
            newestSlides[row] =
                    found[row] == HashKeyTable.ABSENT ? 0 : store.keys().newestSlide(found[row]);
        }
        long soonForgotten =
                Math.min(machine.forgottenThrough(machine.clockMs()) + NOTICE_SLIDES, store.closedThrough());
        return new KeyIds(machine.tableName(), Math.max(store.floor(), soonForgotten), ids, newestSlides);
    }

    private BatchBuffers buffers() {
        return BatchBuffers.of(store.buffers(), schema);
    }
}
