package io.surety.storage.block;

/** A slide's rows in a block's order. Each is an entry: 32 bits of sort key, above 32 that say which row it is. */
sealed interface SortedRows {
    int columnCount();

    /** Copies the stamps of so many rows, unsigned. */
    void stamps(int from, int rows, long[] into);

    void column(int position, int from, int rows, long[] into);

    /** An entry is the whole row: its value less the least, and its stamp. So nothing is fetched from elsewhere. */
    record Whole(long[] entries, int columnCount, long least) implements SortedRows {
        @Override
        public void stamps(int from, int rows, long[] into) {
            for (int i = 0; i < rows; i++) {
                into[i] = entries[from + i] & 0xFFFF_FFFFL;
            }
        }

        @Override
        public void column(int position, int from, int rows, long[] into) {
            for (int i = 0; i < rows; i++) {
                into[i] = least + (entries[from + i] >>> Integer.SIZE);
            }
        }
    }

    /** For rows that are too wide for that, an entry ends in the row's number. */
    record Numbered(long[] entries, int[] stamps, long[][] columns) implements SortedRows {
        @Override
        public int columnCount() {
            return columns.length;
        }

        @Override
        public void stamps(int from, int rows, long[] into) {
            for (int i = 0; i < rows; i++) {
                into[i] = Integer.toUnsignedLong(stamps[(int) entries[from + i]]);
            }
        }

        @Override
        public void column(int position, int from, int rows, long[] into) {
            long[] column = columns[position];
            for (int i = 0; i < rows; i++) {
                into[i] = column[(int) entries[from + i]];
            }
        }
    }
}
