package io.surety.consensus.raft;

import java.util.ArrayList;
import java.util.List;

/** A queue of bytes in {@link Pages}. A byte is named by how many were added before it. */
final class Shelf {
    private final Pages pool;
    private final List<byte[]> pages = new ArrayList<>();
    private long firstPage;
    private long end;

    Shelf(Pages pool) {
        this.pool = pool;
    }

    /** Returns where the bytes start. */
    long add(byte[] bytes) {
        long start = end;
        for (int done = 0, count; done < bytes.length; done += count, end += count) {
            int offset = (int) (end % Pages.BYTES);
            if (offset == 0) {
                pages.add(pool.take());
            }
            count = Math.min(bytes.length - done, Pages.BYTES - offset);
            System.arraycopy(bytes, done, pages.getLast(), offset, count);
        }
        return start;
    }

    byte[] copy(long start, int length) {
        byte[] bytes = new byte[length];
        for (int done = 0, count; done < length; done += count) {
            long at = start + done;
            int offset = (int) (at % Pages.BYTES);
            count = Math.min(length - done, Pages.BYTES - offset);
            System.arraycopy(pages.get(Math.toIntExact(at / Pages.BYTES - firstPage)), offset, bytes, done, count);
        }
        return bytes;
    }

    void dropBefore(long start) {
        if (start >= end) {
            // An idle group keeps no page.
            end = Math.ceilDiv(end, Pages.BYTES) * Pages.BYTES;
            dropPagesBefore(end / Pages.BYTES);
        } else {
            dropPagesBefore(start / Pages.BYTES);
        }
    }

    private void dropPagesBefore(long keptPage) {
        List<byte[]> dropped = pages.subList(0, Math.toIntExact(keptPage - firstPage));
        dropped.forEach(pool::give);
        dropped.clear();
        firstPage = keptPage;
    }
}
