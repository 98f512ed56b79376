package io.surety.client;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.numbered.Proof;
import java.util.Collections;
import java.util.List;

/**
 * Stands for a key in {@link StreamWriter#send(ReadingBatch, KeyHandle[])}, so that the writer need not look it up. Keep it for
 * as long as the key reports, and then just drop it. Thread-safe.
 */
public final class KeyHandle {
    private static final String[] NO_TEXTS = {};

    final List<ColumnType> types;
    final long digest;

    /** See {@link LearnedIds}. Leaders check it, so a race between writers can only cost a resend. */
    long lease;

    private final int routingHash;
    private final long[] numbers;
    private final String[] texts;

    /** Takes the key of a batch's first row. */
    KeyHandle(List<ColumnType> types, ReadingBatch key) {
        this.types = types;
        routingHash = (int) key.hashOf(0);
        int textParts = Collections.frequency(types, ColumnType.VARCHAR);
        numbers = new long[types.size() - textParts];
        texts = textParts == 0 ? NO_TEXTS : new String[textParts];
        long hash = Proof.SEED;
        for (int part = 0, text = 0; part < types.size(); part++) {
            int column = key.schema().keyColumns().get(part);
            if (types.get(part).equals(ColumnType.VARCHAR)) {
                texts[text] = key.strings(column)[0];
                hash = Proof.fold(hash, Proof.partOf(Proof.SEED, texts[text++]));
            } else {
                numbers[part - text] = key.longs(column)[0];
                hash = Proof.fold(hash, numbers[part - text]);
            }
        }
        digest = hash;
    }

    long routingHash() {
        return Integer.toUnsignedLong(routingHash);
    }

    void copyKeyTo(ReadingBatch batch, int row) {
        for (int part = 0, text = 0; part < types.size(); part++) {
            int column = batch.schema().keyColumns().get(part);
            if (types.get(part).kind() == ColumnType.Kind.VARCHAR) {
                batch.strings(column)[row] = texts[text++];
            } else {
                batch.longs(column)[row] = numbers[part - text];
            }
        }
    }
}
