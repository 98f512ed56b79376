package io.surety.server.http;

import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.Sighting;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/** The part of a ticket that dates a request with readings: the streams' clocks when it was taken, by their ids. */
record TicketClocks(Map<Long, Sighting> byStream) {
    /** It is before any other, which is safe. */
    private static final Sighting UNKNOWN = new Sighting(StreamsView.UNKNOWN_CLOCK, 0);

    static TicketClocks parse(String text) {
        try {
            ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text));
            Map<Long, Sighting> byStream = new TreeMap<>();
            while (in.remaining() > 0) {
                byStream.put(in.getSigned(), new Sighting(in.getSigned(), in.getCount(Integer.MAX_VALUE)));
            }
            return new TicketClocks(byStream);
        } catch (IllegalArgumentException | MalformedBytesException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the end of the ticket is missing or changed");
        }
    }

    Sighting of(long streamId) {
        return byStream.getOrDefault(streamId, UNKNOWN);
    }

    String text() {
        ByteWriter out = new ByteWriter();
        byStream.forEach(
                (id, seen) -> out.putSigned(id).putSigned(seen.clockMs()).putVarint(seen.adopted()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }
}
