package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A prototype of the median with no range owners. Every partition answers for a band around the last median. If the
 * rank is outside it, rounds of probes narrow it down to a new band. Values are loads, so differences cannot overflow.
 */
final class BandSearch {
    private static final int PROBES = 256;
    private static final long LEAST_REACH = 8;
    private static final long MOST_REACH = 512;

    private final List<RangeWindow> partitions;
    private final long[] recentMoves = new long[16];
    private int searches;
    private long last;
    private long rank;
    private long low;
    private long high;

    int rounds;
    long replyBytes;

    BandSearch(List<RangeWindow> partitions) {
        this.partitions = partitions;
    }

    long median() {
        rounds = 0;
        replyBytes = 0;
        long reach = Math.clamp(2 * Arrays.stream(recentMoves).max().orElseThrow(), LEAST_REACH, MOST_REACH);
        low = last - reach;
        high = last + reach;
        while (!askBand()) {
            while (high - low > 2 * MOST_REACH) {
                probe();
            }
        }
        recentMoves[searches++ % recentMoves.length] = Math.abs(low - last);
        last = low;
        return last;
    }

    /** Leaves [low, high] around the median, and says whether that is one value. */
    private boolean askBand() {
        rounds++;
        long total = 0;
        long below = 0;
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        Map<Long, Long> band = new TreeMap<>();
        for (RangeWindow partition : partitions) {
            ByteReader reply = received(bandOf(partition));
            total += reply.getVarint();
            below += reply.getVarint();
            least = Math.min(least, reply.getSigned());
            greatest = Math.max(greatest, reply.getSigned());
            long value = low;
            while (reply.remaining() > 0) {
                value += reply.getVarint();
                band.merge(value, reply.getVarint(), Long::sum);
            }
        }
        rank = (total + 1) / 2;
        if (rank <= below) {
            high = low - 1;
            low = least;
            return false;
        }
        for (Map.Entry<Long, Long> pair : band.entrySet()) {
            below += pair.getValue();
            if (rank <= below) {
                low = pair.getKey();
                return true;
            }
        }
        low = high + 1;
        high = greatest;
        return false;
    }

    private ByteWriter bandOf(RangeWindow partition) {
        long total = partition.total().count();
        long seen = partition.countAtMost(low - 1);
        ByteWriter out = new ByteWriter().putVarint(total).putVarint(seen);
        out.putSigned(partition.valueAtRank(1)).putSigned(partition.valueAtRank(total));
        long end = partition.countAtMost(high);
        long previous = low;
        while (seen < end) {
            long value = partition.valueAtRank(seen + 1);
            long through = partition.countAtMost(value);
            out.putVarint(value - previous).putVarint(through - seen);
            previous = value;
            seen = through;
        }
        return out;
    }

    private void probe() {
        rounds++;
        long step = Math.ceilDiv(high - low + 1, PROBES);
        long[] atMost = new long[PROBES];
        for (RangeWindow partition : partitions) {
            ByteWriter out = new ByteWriter();
            long previous = 0;
            for (int probe = 0; probe < PROBES; probe++) {
                long count = partition.countAtMost(low + (probe + 1) * step - 1);
                out.putVarint(count - previous);
                previous = count;
            }
            ByteReader reply = received(out);
            long count = 0;
            for (int probe = 0; probe < PROBES; probe++) {
                count += reply.getVarint();
                atMost[probe] += count;
            }
        }
        for (int probe = 0; atMost[probe] < rank; probe++) {
            low += step;
        }
        high = low + step - 1;
    }

    private ByteReader received(ByteWriter reply) {
        replyBytes += reply.size();
        return new ByteReader(reply.toBytes());
    }
}
