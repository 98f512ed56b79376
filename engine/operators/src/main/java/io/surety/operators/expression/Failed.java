package io.surety.operators.expression;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A value that could not be computed.
 *
 * @param sum what it would be, if it is a sum that does not fit 64 bits. That may be only a step to a total or a mean.
 */
public record Failed(Failure failure, @Nullable BigInteger sum) {
    public static Failed sumOf(@Nullable BigInteger sum) {
        return new Failed(Failure.OVERFLOW, sum);
    }

    /** Reads the bytes of {@link BigInteger#toByteArray}. */
    public static BigInteger readSum(ByteReader in) {
        byte[] bytes = in.getBytes();
        if (bytes.length == 0 || bytes.length > 2 * Long.BYTES + 1) {
            throw new MalformedBytesException("a sum has " + bytes.length + " bytes");
        }
        return new BigInteger(bytes);
    }
}
