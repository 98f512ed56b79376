package io.surety.ingest.leaderless;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A message or log record. The prototype judges whole batches: a version is a batch's number times 2, plus 1 for a
 * rival with the same identities and other values. A vote is a version times 2, plus 1 once it is confirmed.
 */
record Note(
        Kind kind,
        int from,
        long slide,
        long ballot,
        long acceptedBallot,
        List<Long> votes,
        List<Long> versions,
        Map<Long, byte[]> bodies) {
    enum Kind {
        WRITE,
        VOTE,
        VERDICT,
        PREPARE,
        PROMISE,
        ACCEPT,
        ACCEPTED,
        DECIDED,
        BODIES
    }

    static Note of(Kind kind, int from, long slide, List<Long> votes, List<Long> versions, Map<Long, byte[]> bodies) {
        return new Note(kind, from, slide, -1, -1, votes, versions, bodies);
    }

    Note at(long newBallot, long newAcceptedBallot) {
        return new Note(kind, from, slide, newBallot, newAcceptedBallot, votes, versions, bodies);
    }

    Note with(Map<Long, byte[]> newBodies) {
        return new Note(kind, from, slide, ballot, acceptedBallot, votes, versions, newBodies);
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().putByte(kind.ordinal()).putByte(from).putVarint(slide);
        out.putSigned(ballot).putSigned(acceptedBallot).putVarint(votes.size());
        votes.forEach(out::putVarint);
        out.putVarint(versions.size());
        versions.forEach(out::putVarint);
        bodies.forEach((version, body) -> out.putVarint(version).putBytes(body));
        return out.toBytes();
    }

    static Note decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        Note note = new Note(
                Kind.values()[in.getByte()],
                in.getByte(),
                in.getVarint(),
                in.getSigned(),
                in.getSigned(),
                numbers(in),
                numbers(in),
                new TreeMap<>());
        while (in.remaining() > 0) {
            note.bodies.put(in.getVarint(), in.getBytes());
        }
        return note;
    }

    private static List<Long> numbers(ByteReader in) {
        List<Long> numbers = new ArrayList<>();
        for (long left = in.getVarint(); left > 0; left--) {
            numbers.add(in.getVarint());
        }
        return numbers;
    }
}
