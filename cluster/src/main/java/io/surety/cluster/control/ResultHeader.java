package io.surety.cluster.control;

import io.surety.cluster.net.Codec;
import io.surety.operators.Globals;
import io.surety.protocol.HashRange;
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
    private static final Codec<List<Withheld>> WITHHELD = new Codec<Withheld>(
                    (out, withheld) -> out.putVarint(withheld.partition)
                            .putVarint(withheld.keys.from())
                            .putVarint(withheld.keys.to()),
                    in -> new Withheld(in.getCount(Integer.MAX_VALUE), new HashRange(in.getVarint(), in.getVarint())))
            .list();

    /** Rows that a result goes without. The keys say which, since the root may not have known that the partition had split. */
    public record Withheld(int partition, HashRange keys) {}

    /**
     * Which partitions' rows a result has.
     *
     * @param rowCounts by partition number, its rows, or its last known ones if withheld; empty for a task that never withholds
     */
    public record Coverage(List<Withheld> withheld, List<Long> rowCounts) {
        public boolean complete() {
            return withheld.isEmpty();
        }

        public boolean withholds(HashRange keys) {
            return withheld.stream().anyMatch(part -> part.keys.contains(keys));
        }

        public double share() {
            long all = rowCounts.stream().mapToLong(Long::longValue).sum();
            long missing = withheld.stream()
                    .mapToLong(part -> rowCounts.get(part.partition))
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
        WITHHELD.write(out, coverage.withheld);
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
                new Coverage(WITHHELD.read(in), NUMBERS.read(in)));
    }
}
