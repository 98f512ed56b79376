package io.surety.backup;

import io.surety.mesh.Codec;
import io.surety.platform.Crc32c;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;

/** One kind of request from the backup or restore command to a node, and its reply. Each may be repeated. */
public record Step<Q, A>(String name, Codec<Q> request, Codec<A> reply) {
    /** Of the steps themselves. The formats of the control state and the nodes' files go by the map's level. */
    public static final int VERSION = 3;

    /** Checksums that are made on arrival would vouch for whatever the network had damaged. */
    static <T> byte[] seal(Codec<T> codec, T value) {
        ByteWriter out = new ByteWriter().putByte(VERSION);
        codec.write(out, value);
        return out.putInt(Crc32c.of(out.reserve(0), 0, out.size())).finish();
    }

    static <T> T open(Codec<T> codec, byte[] message) {
        int length = message.length - Integer.BYTES;
        if (length < 1 || new ByteReader(message, length, Integer.BYTES).getInt() != Crc32c.of(message, 0, length)) {
            throw bad("it is damaged, or is not from `surety backup` or `surety restore`");
        }
        if (message[0] != VERSION) {
            throw bad("the command and the node are of different releases");
        }
        try {
            return codec.readAll(new ByteReader(message, 1, length - 1));
        } catch (MalformedBytesException e) {
            throw bad(String.valueOf(e.getMessage()));
        }
    }

    private static SuretyException bad(String why) {
        return new SuretyException(ErrorCode.BAD_REQUEST, "a message of a backup cannot be read: " + why);
    }
}
