package io.surety.text;

/**
 * Reads the lines of CSV that hold only plain numbers, as most machines' do, adding up the digits in the pass that finds
 * the fields. It judges nothing: any other line is left to the parser, and any doubtful number to {@link RowBuilder#set}.
 */
final class NumberLines implements Lines.Taker {
    // For four characters in a long, the first lowest.
    private static final long ZEROS = 0x0030_0030_0030_0030L;
    private static final long SIXES = 0x0006_0006_0006_0006L;
    private static final long HIGH_BITS = 0xFFF0_FFF0_FFF0_FFF0L;
    private static final long PLACES = 1000L << 48 | 100L << 32 | 10L << 16 | 1;

    private final RowBuilder rows;
    private final int[] columns;
    private final char separator;

    // Of each field.
    private final long[] digits;
    private final int[] marksAt;
    private final int[] ends;

    /** @param columns one for each field */
    NumberLines(RowBuilder rows, int[] columns, char separator) {
        this.rows = rows;
        this.columns = columns;
        this.separator = separator;
        digits = new long[columns.length];
        marksAt = new int[columns.length];
        ends = new int[columns.length];
    }

    static boolean canSplitAt(char separator) {
        return ",;|\t".indexOf(separator) >= 0;
    }

    @Override
    public int take(char[] text, int start, int end, boolean isLast, long line) {
        int at = start - 1;
        for (int field = 0; field < columns.length; field++) {
            int from = at + 1;
            at = scan(text, from, end, field);
            if (at == end && !isLast) {
                return NEEDS_MORE;
            } else if (at == from || (field < columns.length - 1 && (at == end || text[at] != separator))) {
                return DECLINED;
            }
        }
        at += at < end && text[at] == '\r' ? 1 : 0;
        if (at == end && !isLast) {
            return NEEDS_MORE;
        } else if (at < end && text[at] != '\n') {
            return DECLINED;
        }
        addRow(text, start, line);
        return Math.min(end, at + 1);
    }

    /** Passes a sign, digits, a point and digits, any of which may be missing. It takes four characters at a step. */
    private int scan(char[] text, int from, int end, int field) {
        int at = from + (from < end && text[from] == '-' ? 1 : 0);
        long sum = 0;
        int markAt = -1;
        while (true) {
            long word = wordAt(text, at, end) ^ ZEROS;
            long others = (word | (word + SIXES)) & HIGH_BITS;
            if (others == 0) {
                sum = 10_000 * sum + ((word * PLACES) >>> 48);
                at += 4;
                continue;
            }
            int count = Long.numberOfTrailingZeros(others) >>> 4;
            sum = Numbers.powerOfTen(count) * sum + (((word << 16 << (48 - 16 * count)) * PLACES) >>> 48);
            at += count;
            if (markAt >= 0 || at == end || text[at] != '.') {
                digits[field] = sum;
                marksAt[field] = markAt;
                ends[field] = at;
                return at;
            }
            markAt = at++;
        }
    }

    /** With 0 for each character past the end. */
    private static long wordAt(char[] text, int at, int end) {
        if (at + 4 <= end) {
            return text[at] | (long) text[at + 1] << 16 | (long) text[at + 2] << 32 | (long) text[at + 3] << 48;
        }
        long word = 0;
        for (int last = end - 1; last >= at; last--) {
            word = word << 16 | text[last];
        }
        return word;
    }

    private void addRow(char[] text, int start, long line) {
        rows.begin(line);
        for (int field = 0, from = start; field < columns.length; from = ends[field++] + 1) {
            rows.setNumber(columns[field], text, from, ends[field], digits[field], marksAt[field]);
        }
        rows.end();
    }
}
