package io.surety.cluster.control;

import io.surety.cluster.net.Codec;
import io.surety.operators.Globals;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * What was decided about a run of results. In a task's results feed it stands at the run's last slide, so a jump of
 * years has one.
 *
 * @param ceilingMs 0 where ceilings do not apply
 * @param declaredError the rank error that needs no fallback
 * @param cause why results of the run are delayed or degraded, if any are
 */
public record ResultHeader(long decidedAtMs, long ceilingMs, double declaredError, String cause, Coverage coverage) {
    private static final Codec<List<Long>> NUMBERS = Codec.LONG.list();

    /**
     * Which partitions' rows a result has.
     *
     * @param rowCounts by partition number, its rows, or its last known ones if withheld; empty for a task that never withholds
     */
    public record Coverage(List<Long> withheld, List<Long> rowCounts) {
        public boolean complete() {
            return withheld.isEmpty();
        }

        public boolean withholds(int partition) {
            return withheld.contains((long) partition);
        }

        public double share() {
            long all = rowCounts.stream().mapToLong(Long::longValue).sum();
            long missing = withheld.stream()
                    .mapToLong(partition -> rowCounts.get(partition.intValue()))
                    .sum();
            if (complete()) {
                return 1;
            }
            return all == 0 ? 0 : (double) (all - missing) / all;
        }
    }

    public boolean delayed(long windowEnd) {
        return ceilingMs > 0 && decidedAtMs > windowEnd * 1000 + ceilingMs;
    }

    public boolean exact(Globals globals) {
        return globals.rankError() == 0 && coverage.complete();
    }

    /** The root that settled for an estimate may have lost office before it could say why. */
    public String shownCause() {
        return cause.isEmpty() ? "input was missing at the ceiling" : cause;
    }

    public boolean degraded(Globals globals) {
        return globals.rankError() > declaredError || !coverage.complete();
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter().putSigned(decidedAtMs).putVarint(ceilingMs);
        out.putVarint(Double.doubleToLongBits(declaredError)).putString(cause);
        NUMBERS.write(out, coverage.withheld);
        NUMBERS.write(out, coverage.rowCounts);
        return out.toBytes();
    }

    public static ResultHeader decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        return new ResultHeader(
                in.getSigned(),
                in.getVarint(),
                Double.longBitsToDouble(in.getVarint()),
                in.getString(),
                new Coverage(NUMBERS.read(in), NUMBERS.read(in)));
    }
}
