package io.surety.server.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stream's messages straight into a batch, with nothing to set up for each. It takes only a message whose every row
 * is a reading with its own time, written plainly. {@link MessageReader} reads those alike, and has the say on all others.
 */
public final class PlainMessages {
    private final PlainRows rows;
    private final PlainCsv csv;
    private final PlainNdjson ndjson;
    private final DeviceJson json = new DeviceJson();

    public PlainMessages(StreamSchema schema) {
        rows = new PlainRows(schema);
        RowBuilder names = new RowBuilder(schema, TextOptions.DEFAULTS, 0);
        csv = new PlainCsv(rows, names);
        ndjson = new PlainNdjson(rows, names);
    }

    /** Adds the rows of payload[from, to) and returns true, or adds none. The first three are as for {@link MessageReader}. */
    public boolean read(
            List<MappedMessages> mappings,
            TextReader.@Nullable Format ownFormat,
            String[] topic,
            byte[] payload,
            int from,
            int to,
            ReadingBatch batch) {
        int before = batch.size();
        rows.startMessage(batch, topic);
        boolean whole;
        try {
            if (from == to || batch.schema().ofTable()) {
                whole = false;
            } else if (mappings.isEmpty()) {
                whole = ownFormat == TextReader.Format.CSV
                        ? csv.read(payload, from, to)
                        : ndjson.read(payload, from, to);
            } else if (mappings.getFirst().readsCsv()) {
                whole = csv.read(mappings.getFirst(), payload, from, to);
            } else {
                whole = (payload[from] == '{' || payload[from] == '[')
                        && readMapped(json.parse(payload, from, to), mappings, ownFormat != null);
            }
        } catch (SuretyException _) {
            whole = false;
        }
        if (!whole) {
            batch.truncate(before);
        }
        return batch.size() > before;
    }

    private boolean readMapped(int documents, List<MappedMessages> mappings, boolean ownTopic) {
        for (int index = 0; index < json.size(documents); index++) {
            for (MappedJson.Row row : MappedJson.rowsOf(json, json.child(documents, index), mappings, ownTopic)) {
                MappedMessages mapping = row.mapping();
                if (mapping == null || !rows.begin(mapping) || !mapping.json().readIfWhole(json, row, rows)) {
                    return false;
                }
            }
        }
        return true;
    }
}
