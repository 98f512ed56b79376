package io.surety.postgres.wire;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The binary form of NUMERIC: digits in base 10,000, and the power of the first. */
final class Numerics {
    private static final BigInteger BASE = BigInteger.valueOf(10_000);
    private static final int PLACES = 4;
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_DIGITS = 100;

    /** By what stands in the sign's place. */
    private static final Map<Integer, String> SPECIAL = Map.of(0xC000, "NaN", 0xD000, "Infinity", 0xF000, "-Infinity");

    private Numerics() {}

    static byte[] encode(BigDecimal value) {
        int scale = Math.max(0, value.scale());
        int afterPoint = Math.ceilDiv(scale, PLACES);
        List<Short> digits = new ArrayList<>();
        for (BigInteger rest = value.abs().movePointRight(afterPoint * PLACES).toBigInteger();
                rest.signum() > 0;
                rest = rest.divide(BASE)) {
            digits.addFirst(rest.mod(BASE).shortValue());
        }
        ByteBuffer out = ByteBuffer.allocate(Short.BYTES * (4 + digits.size()))
                .putShort((short) digits.size())
                .putShort((short) (digits.isEmpty() ? 0 : digits.size() - afterPoint - 1))
                .putShort((short) (value.signum() < 0 ? NEGATIVE : 0))
                .putShort((short) scale);
        digits.forEach(out::putShort);
        return out.array();
    }

    /** Gives its text. */
    static String decode(Incoming in) {
        int digits = in.int16();
        int weight = in.int16();
        int sign = in.int16();
        int scale = in.int16();
        String special = SPECIAL.get(sign & 0xFFFF);
        if (special != null) {
            return special;
        } else if ((sign != 0 && sign != NEGATIVE)
                || IntStream.of(digits, weight, scale).anyMatch(n -> Math.abs(n) > MAX_DIGITS)) {
            throw SqlState.BAD_VALUE.because("a numeric parameter is out of range");
        }
        BigInteger whole = BigInteger.ZERO;
        for (int digit = 0; digit < digits; digit++) {
            whole = whole.multiply(BASE).add(BigInteger.valueOf(in.int16()));
        }
        return new BigDecimal(sign == 0 ? whole : whole.negate(), PLACES * (digits - weight - 1))
                .setScale(scale, RoundingMode.DOWN)
                .toPlainString();
    }
}
