package io.surety.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.request.MemoryBudget;
import io.surety.text.Decoding;
import io.surety.text.Gzip;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.input.BoundedInputStream;

/** A request's body, held within its size limit and the memory budget. It is inflated by its reader, off the I/O thread. */
final class Body {
    private static final int PIECE_OVERHEAD_BYTES = 64;

    private static final long LARGE_BYTES = 64 << 10;
    private static final int USUAL_INFLATION = 4;

    private final List<byte[]> pieces = new ArrayList<>();
    private final MemoryBudget.Lease lease;
    private final long maxBytes;
    private boolean gzip;
    private long bytes;

    /** Refuses at once what the headers show cannot be taken. */
    Body(HttpRequest head, long maxBytes, MemoryBudget budget) {
        this.maxBytes = maxBytes;
        this.lease = budget.lease();
        String encoding =
                head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity").toLowerCase(Locale.ROOT);
        gzip = encoding.equals("gzip") || encoding.equals("x-gzip");
        if (!gzip && !encoding.equals("identity")) {
            throw new SuretyException(
                    ErrorCode.UNSUPPORTED_MEDIA_TYPE, "Content-Encoding must be gzip or absent, not " + encoding);
        }
        long declared = HttpUtil.getContentLength(head, 0L);
        checkSize(declared);
        lease.requireRoom(declared);
        if (declared > LARGE_BYTES) {
            lease.requireRoomToSpare(declared);
        }
    }

    void add(ByteBuf piece) {
        if (piece.isReadable()) {
            bytes += piece.readableBytes();
            checkSize(bytes);
            if (bytes > LARGE_BYTES) {
                lease.requireRoomToSpare(piece.readableBytes());
            }
            lease.take((long) piece.readableBytes() + PIECE_OVERHEAD_BYTES);
            pieces.add(ByteBufUtil.getBytes(piece));
            // A gzipped file is often sent as it is, with no Content-Encoding.
            byte[] first = pieces.getFirst();
            gzip |= bytes > 1 && Gzip.beginsWith(first[0], first.length > 1 ? first[1] : pieces.get(1)[0]);
        }
    }

    /** As it was sent, before any inflating. */
    long bytes() {
        return bytes;
    }

    long likelyTextBytes() {
        return gzip ? USUAL_INFLATION * bytes : bytes;
    }

    boolean isLarge() {
        return likelyTextBytes() > LARGE_BYTES;
    }

    /** For whatever else the request holds until it is answered. */
    MemoryBudget.Lease lease() {
        return lease;
    }

    /** From its start, each time. */
    InputStream open() throws IOException {
        InputStream raw = new SequenceInputStream(Collections.enumeration(
                pieces.stream().map(ByteArrayInputStream::new).toList()));
        return !gzip
                ? raw
                : BoundedInputStream.builder()
                        .setInputStream(Gzip.inflate(raw))
                        .setMaxCount(maxBytes + 1)
                        .setOnMaxCount((_, inflated) -> checkSize(inflated))
                        .get();
    }

    String text() {
        try (InputStream in = open()) {
            return Decoding.document(in);
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    static SuretyException unreadable(IOException cause) {
        return Parameters.bad("the body is not valid gzip: " + cause);
    }

    private void checkSize(long size) {
        if (size > maxBytes) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE,
                    "this call's body may hold " + (maxBytes >> 20)
                            + " MiB at most, after inflating; send it in parts");
        }
    }
}
