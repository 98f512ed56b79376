package io.surety.workload;

import io.surety.protocol.ReadingBatch;

/** The text forms in which a cluster takes readings over HTTP. */
public enum TextFormat {
    CSV("text/csv", "ts,home,plug,load\n", "", ",", ",", ",", "\n"),
    NDJSON("application/x-ndjson", "", "{\"ts\":", ",\"home\":", ",\"plug\":", ",\"load\":", "}\n");

    private final String mediaType;
    private final String header;
    private final String beforeTime;
    private final String beforeHome;
    private final String beforePlug;
    private final String beforeLoad;
    private final String end;

    TextFormat(
            String mediaType,
            String header,
            String beforeTime,
            String beforeHome,
            String beforePlug,
            String beforeLoad,
            String end) {
        this.mediaType = mediaType;
        this.header = header;
        this.beforeTime = beforeTime;
        this.beforeHome = beforeHome;
        this.beforePlug = beforePlug;
        this.beforeLoad = beforeLoad;
        this.end = end;
    }

    public String mediaType() {
        return mediaType;
    }

    /** What comes before the first row. */
    public String header() {
        return header;
    }

    /** Appends the rows of a batch that is laid out as {@link PlugStream}. */
    public void appendRows(ReadingBatch batch, StringBuilder text) {
        for (int row = 0; row < batch.size(); row++) {
            appendThousandths(batch.longs(PlugStream.TIME)[row], text.append(beforeTime));
            text.append(beforeHome).append(batch.longs(PlugStream.HOME)[row]);
            text.append(beforePlug).append(batch.longs(PlugStream.PLUG)[row]);
            appendThousandths(batch.longs(PlugStream.LOAD)[row], text.append(beforeLoad));
            text.append(end);
        }
    }

    public static void appendThousandths(long thousandths, StringBuilder text) {
        text.append(thousandths < 0 ? "-" : "").append(Math.abs(thousandths / 1000));
        long fraction = Math.abs(thousandths % 1000);
        if (fraction != 0) {
            text.append(fraction < 10 ? ".00" : fraction < 100 ? ".0" : ".").append(fraction);
        }
    }
}
