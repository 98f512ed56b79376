package io.surety.consensus.model;

import io.surety.consensus.model.Message.Accepted;
import io.surety.consensus.model.Message.Append;
import io.surety.consensus.model.Message.Applied;
import io.surety.consensus.model.Message.Ballot;
import io.surety.consensus.model.Message.Beat;
import io.surety.consensus.model.Message.Committed;
import io.surety.consensus.model.Message.Farewell;
import io.surety.consensus.model.Message.FarewellHeard;
import io.surety.consensus.model.Message.HasApplied;
import io.surety.consensus.model.Message.Invitation;
import io.surety.consensus.model.Message.Probe;
import io.surety.consensus.model.Message.ProbeAnswer;
import io.surety.consensus.model.Message.Pulse;
import io.surety.consensus.model.Message.Rejected;
import io.surety.consensus.model.Message.Role;
import io.surety.consensus.model.Message.SnapshotPart;
import io.surety.consensus.model.Message.SnapshotReceipt;
import io.surety.consensus.model.Message.VoteReply;
import io.surety.consensus.model.Message.VoteRequest;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A message's bytes: its term, its kind, then its fields in order. */
public final class MessageCodec {
    private MessageCodec() {}

    public static void write(Message message, ByteWriter out) {
        out.putVarint(message.term());
        switch (message) {
            case Append m -> {
                m.previous().write(out.putByte(0));
                out.putVarint(m.commitIndex())
                        .putVarint(m.sequence())
                        .putBoolean(m.quiet())
                        .putVarint(m.entries().size());
                m.entries().forEach(entry -> entry.write(out));
            }
            case Accepted m -> out.putByte(1).putVarint(m.index()).putVarint(m.sequence());
            case Rejected m ->
                out.putByte(2)
                        .putVarint(m.previousIndex())
                        .putVarint(m.sequence())
                        .putVarint(m.retryIndex());
            case Beat m -> {
                m.matched().write(out.putByte(3));
                out.putVarint(m.commitIndex())
                        .putVarint(m.awaitedSequence())
                        .putBoolean(m.diskStalled())
                        .putVarint(m.neededForMib())
                        .putBoolean(m.resting());
            }
            case Pulse m -> {
                out.putByte(4).putVarint(m.awaitedSequence()).putBoolean(m.busy());
                out.putBoolean(m.current())
                        .putBoolean(m.mayLead())
                        .putBoolean(m.warm())
                        .putBoolean(m.diskLow())
                        .putBoolean(m.full())
                        .putBoolean(m.waitsForHeap())
                        .putVarint(m.lagMs())
                        .putVarint(m.slownessMs())
                        .putVarint(m.commitMs())
                        .putBoolean(m.resting());
            }
            case VoteRequest m ->
                m.last().write(out.putByte(5).putVarint(m.ballot().ordinal()));
            case VoteReply m ->
                writeGenerations(
                        m.generations(), out.putByte(6).putBoolean(m.preVote()).putBoolean(m.granted()));
            case Invitation m -> out.putByte(7).putBoolean(m.slow());
            case Probe m -> writeGenerations(m.generations(), out.putByte(8).putLong(m.nonce()));
            case ProbeAnswer m -> {
                m.last().write(out.putByte(9).putLong(m.nonce()));
                m.members().write(out);
                m.committedMembers().write(out);
                writeGenerations(
                        m.generations(),
                        out.putBoolean(m.blank()).putVarint(m.role().ordinal()));
                Farewell farewell = m.farewell();
                out.putBoolean(farewell != null);
                if (farewell != null) {
                    writeFarewell(farewell, out.putVarint(farewell.term()));
                }
            }
            case SnapshotPart m -> {
                out.putByte(10).putVarint(m.index()).putVarint(m.totalBytes());
                out.putVarint(m.offset()).putBytes(m.bytes());
            }
            case SnapshotReceipt m -> out.putByte(11).putVarint(m.index()).putVarint(m.receivedBytes());
            case Committed m -> m.position().write(out.putByte(12).putBoolean(m.quiet()));
            case Farewell m -> writeFarewell(m, out.putByte(13));
            case FarewellHeard _ -> out.putByte(14);
            case HasApplied m -> m.committed().write(out.putByte(15));
            case Applied m -> out.putByte(16).putVarint(m.index());
        }
    }

    public static Message read(ByteReader in) {
        int term = count(in);
        int kind = in.getByte();
        return switch (kind) {
            case 0 ->
                new Append(term, Position.read(in), in.getVarint(), in.getVarint(), in.getBoolean(), readEntries(in));
            case 1 -> new Accepted(term, in.getVarint(), in.getVarint());
            case 2 -> new Rejected(term, in.getVarint(), in.getVarint(), in.getVarint());
            case 3 ->
                new Beat(
                        term,
                        Position.read(in),
                        in.getVarint(),
                        in.getVarint(),
                        in.getBoolean(),
                        in.getCount(Integer.MAX_VALUE),
                        in.getBoolean());
            case 4 ->
                new Pulse(
                        term,
                        in.getVarint(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getBoolean(),
                        in.getVarint(),
                        in.getVarint(),
                        in.getVarint(),
                        in.getBoolean());
            case 5 ->
                new VoteRequest(term, Ballot.values()[in.getCount(Ballot.values().length - 1)], Position.read(in));
            case 6 -> new VoteReply(term, in.getBoolean(), in.getBoolean(), readGenerations(in));
            case 7 -> new Invitation(term, in.getBoolean());
            case 8 -> new Probe(term, in.getLong(), readGenerations(in));
            case 9 ->
                new ProbeAnswer(
                        term,
                        in.getLong(),
                        Position.read(in),
                        Members.read(in),
                        Members.read(in),
                        in.getBoolean(),
                        Role.values()[in.getCount(Role.values().length - 1)],
                        readGenerations(in),
                        in.getBoolean() ? readFarewell(count(in), in) : null);
            case 10 -> new SnapshotPart(term, in.getVarint(), count(in), count(in), in.getBytes());
            case 11 -> new SnapshotReceipt(term, in.getVarint(), count(in));
            case 12 -> new Committed(term, in.getBoolean(), Position.read(in));
            case 13 -> readFarewell(term, in);
            case 14 -> new FarewellHeard(term);
            case 15 -> new HasApplied(term, Position.read(in));
            case 16 -> new Applied(term, in.getVarint());
            default -> throw new MalformedBytesException("unknown kind of Raft message: " + kind);
        };
    }

    private static void writeFarewell(Farewell farewell, ByteWriter out) {
        farewell.last().write(out.putLong(farewell.generation()));
        farewell.members().write(out);
    }

    private static Farewell readFarewell(int term, ByteReader in) {
        return new Farewell(term, in.getLong(), Position.read(in), Members.read(in));
    }

    private static void writeGenerations(SortedMap<String, Long> generations, ByteWriter out) {
        out.putVarint(generations.size());
        generations.forEach((node, generation) -> out.putString(node).putLong(generation));
    }

    private static SortedMap<String, Long> readGenerations(ByteReader in) {
        SortedMap<String, Long> generations = new TreeMap<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            generations.put(in.getString(), in.getLong());
        }
        return generations;
    }

    private static int count(ByteReader in) {
        return in.getCount(Integer.MAX_VALUE);
    }

    private static List<Entry> readEntries(ByteReader in) {
        List<Entry> entries = new ArrayList<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            entries.add(Entry.read(in));
        }
        return entries;
    }
}
