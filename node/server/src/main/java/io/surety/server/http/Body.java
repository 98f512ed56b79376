package io.surety.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.request.MemoryBudget;
import io.surety.server.text.Decoding;
import io.surety.server.text.Gzip;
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
    private static final int REQUEST_OVERHEAD_BYTES = 2048;

    /** Readings shrink about so many times. */
    private static final int GZIP_RATIO = 4;

    private final List<byte[]> pieces = new ArrayList<>();
    private final MemoryBudget.Lease lease;
    private final long maxBytes;
    private final boolean gzip;
    private final long declared;
    private long bytes;
    private boolean whole;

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
        declared = HttpUtil.getContentLength(head, 0L);
        checkSize(declared);
        lease.requireRoom(declared);
    }

    /** @param onDropped called on any thread if the body stalls, and its memory is needed */
    void add(HttpContent content, Runnable onDropped) {
        ByteBuf piece = content.content();
        if (piece.isReadable()) {
            bytes += piece.readableBytes();
            checkSize(bytes);
            lease.take((long) piece.readableBytes() + PIECE_OVERHEAD_BYTES);
            pieces.add(ByteBufUtil.getBytes(piece));
        }
        whole = content instanceof LastHttpContent;
        if (whole) {
            lease.arrived();
        } else {
            lease.arriving(bytes, onDropped);
        }
    }

    boolean whole() {
        return whole;
    }

    boolean sizeWasDeclared() {
        return declared > 0;
    }

    /** About how much text it is or will be, as far as is known. */
    long weight() {
        return REQUEST_OVERHEAD_BYTES + Math.max(declared, bytes) * (gzip ? GZIP_RATIO : 1);
    }

    /** Up to so many of its first bytes; none if they would have to be inflated. */
    byte[] start(int maxBytes) {
        try (InputStream in = gzip ? InputStream.nullInputStream() : open()) {
            return in.readNBytes(maxBytes);
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    /** As it was sent, before any inflating. */
    long bytes() {
        return bytes;
    }

    /** For whatever else the request holds until it is answered. */
    MemoryBudget.Lease lease() {
        return lease;
    }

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
