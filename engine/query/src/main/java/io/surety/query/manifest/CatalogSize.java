package io.surety.query.manifest;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.io.OutputStream;

/** The limits of a catalog that hold for any cluster. Every node holds all of it, and each change writes it out whole. */
public final class CatalogSize {
    public static final long MAX_PLAN_BYTES = 1 << 20;
    public static final long MAX_BYTES = 2 << 20;

    private static final int MAX_STREAMS = 64;
    private static final int MAX_TASKS = 256;

    private CatalogSize() {}

    public static void requireCounts(int streams, int tasks) {
        if (streams > MAX_STREAMS || tasks > MAX_TASKS) {
            throw new SuretyException(
                    ErrorCode.INVALID_MANIFEST,
                    "a cluster holds at most " + MAX_STREAMS + " streams and " + MAX_TASKS + " tasks");
        }
    }

    public static SuretyException tooManyBytes() {
        return new SuretyException(
                ErrorCode.INVALID_MANIFEST,
                "a cluster's streams and tasks may take " + (MAX_BYTES >> 20)
                        + " MiB in all, with their plans and placement; simplify the largest queries, or delete tasks");
    }

    /** The length of a value's JSON. A plan shares terms that its JSON repeats, so counting stops once past {@code most}. */
    public static long bytesOf(Object value, long most) {
        Counter counter = new Counter(most);
        try {
            Json.MAPPER.writeValue(counter, value);
        } catch (RuntimeException e) {
            if (counter.bytes <= most) {
                throw e;
            }
        }
        return counter.bytes;
    }

    private static final class Counter extends OutputStream {
        private final long most;
        private long bytes;

        Counter(long most) {
            this.most = most;
        }

        @Override
        public void write(int value) {
            count(1);
        }

        @Override
        public void write(byte[] values, int offset, int length) {
            count(length);
        }

        private void count(int length) {
            bytes += length;
            if (bytes > most) {
                throw new IllegalStateException("counted far enough");
            }
        }
    }
}
