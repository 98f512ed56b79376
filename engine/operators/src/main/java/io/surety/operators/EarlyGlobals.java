package io.surety.operators;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import org.jspecify.annotations.Nullable;

/**
 * The globals of a result that goes without the silent homes' rows, and so need not wait for their backlog.
 *
 * @param asOf the homes are those that were silent as of this slide
 * @param tally what the root has counted for the result's header
 */
public record EarlyGlobals(Globals globals, long asOf, byte[] tally) {
    /** It follows the globals, which otherwise end there. */
    private static final int VERSION = 1;

    public byte[] encode() {
        byte[] start = globals.encode();
        return new ByteWriter()
                .putRaw(start, 0, start.length)
                .putByte(VERSION)
                .putSigned(asOf)
                .putBytes(tally)
                .toBytes();
    }

    /** Null for the globals of any other result. */
    public static @Nullable EarlyGlobals decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        Globals globals = Globals.read(in);
        if (in.remaining() == 0) {
            return null;
        }
        int version = in.getByte();
        if (version != VERSION) {
            throw new MalformedBytesException("a result's globals have the unknown version " + version);
        }
        return new EarlyGlobals(globals, in.getSigned(), in.getBytes());
    }
}
