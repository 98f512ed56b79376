package io.surety.server.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import org.jspecify.annotations.Nullable;

/** Puts the fields of one message after another into a batch that is not its own. */
final class PlainRows implements MappedJson.Cells {
    private final FieldParser parser;
    private ReadingBatch batch;
    private String[] topic = {};
    private @Nullable MappedMessages lastMapping;
    private int row;

    PlainRows(StreamSchema schema) {
        TextOptions options = TextOptions.DEFAULTS;
        parser = new FieldParser(schema, options, new DecimalMarks(options.decimalMark(), null, schema));
        batch = new ReadingBatch(schema, 0);
    }

    void startMessage(ReadingBatch into, String[] levels) {
        batch = into;
        topic = levels;
        lastMapping = null;
    }

    /** Adds a row with what the mapping supplies, if there is one. Returns false if that cannot be read. */
    boolean begin(@Nullable MappedMessages mapping) {
        row = batch.addRow();
        if (mapping == null) {
            return true;
        } else if (!mapping.equals(lastMapping)) {
            lastMapping = mapping;
            return !mapping.arrivalTime() && mapping.supply(topic, this);
        }
        for (int column : mapping.suppliedColumns) {
            batch.copyCell(row, column, batch, row - 1);
        }
        return true;
    }

    @Override
    public boolean set(int column, char[] text, int from, int to) {
        return column == RowBuilder.IGNORED || parser.parse(text, from, to, batch, row, column) == null;
    }
}
