package io.surety.bench.mqtt;

import io.surety.protocol.ReadingBatch;
import io.surety.workload.PlugStream;
import io.surety.workload.TextFormat;

/** How a home publishes its readings. */
public enum Payload {
    /** The stream's own CSV. */
    CSV,
    /** A device's JSON on a topic of its own, which the stream maps. */
    JSON;

    private static final String MAPPING = """
                mqtt:
                  - topic: homes/{home}/power
                    json: {ts: /plugs/*/ts, plug: /plugs/*/id, load: /plugs/*/watts}
            """;

    /** Voltline's manifest, with what it needs to take these messages. */
    public String declaredIn(String manifest) {
        return this == CSV ? manifest : manifest.replace("    time: ts\n", "    time: ts\n" + MAPPING);
    }

    String topic(long home) {
        return this == CSV ? "streams/" + PlugStream.NAME + "/csv" : "homes/" + home + "/power";
    }

    String text(ReadingBatch readings) {
        StringBuilder text = new StringBuilder(32 + 64 * readings.size());
        if (this == CSV) {
            TextFormat.CSV.appendRows(readings, text.append(TextFormat.CSV.header()));
            return text.toString();
        }
        for (int row = 0; row < readings.size(); row++) {
            text.append(row == 0 ? "{\"plugs\":[{\"ts\":" : "},{\"ts\":");
            TextFormat.appendThousandths(readings.longs(PlugStream.TIME)[row], text);
            text.append(",\"id\":").append(readings.longs(PlugStream.PLUG)[row]).append(",\"watts\":");
            TextFormat.appendThousandths(readings.longs(PlugStream.LOAD)[row], text);
        }
        return text.append("}]}").toString();
    }
}
