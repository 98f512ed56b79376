package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;

/** A cursor over the sections that {@link CountsWriter} wrote. It starts at the first, and decodes pairs on request. */
final class CountsReader {
    private final ByteReader in;
    private final CountsHeader header;
    private int bucket;
    private int pairs;
    private long readings;
    private int sectionStart;
    private int payloadStart;
    private int payloadLength;

    CountsReader(byte[] counts) {
        in = new ByteReader(counts);
        header = CountsHeader.read(in);
        advance();
    }

    CountsHeader header() {
        return header;
    }

    /** {@link Buckets#COUNT} once past the last section. */
    int bucket() {
        return bucket;
    }

    boolean hasSection() {
        return bucket < Buckets.COUNT;
    }

    int pairs() {
        return pairs;
    }

    long readings() {
        return readings;
    }

    /** Past the last section, where that ends. */
    int sectionStart() {
        return sectionStart;
    }

    void advance() {
        sectionStart = in.skip(0);
        if (in.remaining() == 0) {
            bucket = Buckets.COUNT;
            return;
        }
        bucket = in.getCount(Buckets.COUNT - 1);
        pairs = in.getCount(Integer.MAX_VALUE);
        readings = in.getVarint();
        payloadLength = in.getCount(in.remaining());
        payloadStart = in.skip(payloadLength);
        if (pairs > PackedLongs.mostValuesIn(payloadLength)) {
            throw new MalformedBytesException(pairs + " pairs cannot fit in " + payloadLength + " bytes");
        }
    }

    /** Moves to the first section at or past a bucket. */
    void advanceTo(int target) {
        while (bucket < target) {
            advance();
        }
    }

    /** Whether the section is stored as {@link Planes}. It can be read in either form. */
    boolean hasPlanes() {
        return Planes.suit(bucket, pairs, 1) && pastSum().getByte() == CountsWriter.PLANES;
    }

    void appendPairsTo(Pairs into) {
        if (hasPlanes()) {
            Planes planes = new Planes();
            readPlanes(planes, into);
            planes.appendTo(into);
        } else {
            into.appendFrom(pastSum(), pairs);
        }
    }

    /** The spare pairs are overwritten unless the section {@link #hasPlanes}. */
    void readPlanes(Planes into, Pairs spare) {
        ByteReader payload = pastSum();
        if (hasPlanes()) {
            payload.skip(1);
            into.read(Buckets.widthBits(bucket), payload);
        } else {
            spare.size = 0;
            spare.appendFrom(payload, pairs);
            into.set(Buckets.widthBits(bucket), spare, 0, pairs);
        }
    }

    private ByteReader pastSum() {
        ByteReader payload = payload();
        if (pairs >= Pairs.LEAST_PACKED) {
            new WideSum().addFrom(payload);
        }
        return payload;
    }

    /** Copies the section's bytes, and adds its values to a sum. */
    void copySectionTo(ByteWriter out, WideSum sum) {
        out.putRaw(in.array(), sectionStart, payloadStart + payloadLength - sectionStart);
        addValuesTo(sum);
    }

    void addValuesTo(WideSum sum) {
        ByteReader payload = payload();
        if (pairs >= Pairs.LEAST_PACKED) {
            sum.addFrom(payload);
            return;
        }
        long value = Buckets.lowest(bucket);
        for (int i = 0; i < pairs; i++) {
            value += payload.getVarint();
            sum.addProduct(value, payload.getVarint());
        }
    }

    private ByteReader payload() {
        return new ByteReader(in.array(), payloadStart, payloadLength);
    }
}
