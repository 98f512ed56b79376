package io.surety.ingest.log;

import io.surety.ingest.Extract;
import io.surety.ingest.Formats;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Stamp;
import io.surety.ingest.format5.Sequel;
import io.surety.ingest.hold.EarlySlide;
import io.surety.ingest.hold.PackedLists;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.block.Spills;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** One step of a log {@link Entry}. */
public sealed interface Command {
    void write(ByteWriter out);

    static Command read(ByteReader in, int version) {
        int tag = in.getByte();
        return switch (tag) {
            case Sync.TAG -> new Sync();
            case Ingest.TAG -> Ingest.read(in, version);
            case Lend.TAG -> new Lend(LoanRequest.read(in), Formats.readList(in, ByteReader::getVarint));
            case Receive.TAG -> new Receive(LoanReply.read(in));
            case AskedAll.TAG -> new AskedAll(Formats.readList(in, ByteReader::getSigned));
            case Fence.TAG -> new Fence(in.getSigned());
            case KnownFence.TAG -> new KnownFence(in.getSigned());
            case Inherit.TAG -> new Inherit(in.getSigned());
            case Import.TAG -> new Import(Extract.read(in, version));
            case Recall.TAG -> new Recall(Formats.readList(in, Spills.Returned::read));
            case Answer.TAG -> new Answer(in.getSigned(), in.getLong());
            case Foresee.TAG -> new Foresee(in.getLong(), Sequel.read(in));
            case Recount.TAG -> new Recount(in.getSigned(), Sequel.readCounts(in));
            case Await.TAG -> new Await(in.getSigned());
            case ClosedEverywhere.TAG -> new ClosedEverywhere(in.getSigned());
            case Close.TAG -> new Close(in.getSigned());
            case CloseEarly.TAG ->
                new CloseEarly(in.getSigned(), in.getBoolean(), PackedLists.read(in), PackedLists.read(in));
            case ImportEarly.TAG -> new ImportEarly(EarlySlide.read(in));
            case Settle.TAG -> new Settle(PackedLists.read(in), in.getSigned());
            case Remember.TAG -> new Remember(RefusedRows.read(in));
            case Forget.TAG -> new Forget(RefusedRows.read(in));
            case GrantKeys.TAG -> GrantKeys.read(in);
            case TakeKeys.TAG -> new TakeKeys(in.getCount(Integer.MAX_VALUE));
            case Witness.TAG -> new Witness(Formats.readList(in, Outcome::read));
            case Agreed.TAG -> new Agreed();
            default -> throw new MalformedBytesException("a partition's log has the unknown command " + tag);
        };
    }

    /** Does nothing, but gets the entry's clock, limits and floor committed. Yields the newest slide in use. */
    record Sync() implements Command {
        static final int TAG = 0;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG);
        }
    }

    /**
     * The bytes of a {@link NumberedBatch}, with the stream's clock when it reached the leader. Yields a {@code Ruling}.
     *
     * @param searchedSpills the spills up to this one have none of its identities
     * @param activeAfter each id's key has a reading past this slide, so the ids hold until the floor passes it
     */
    record Ingest(Stamp stamp, long arrivalMs, byte[] batch, long searchedSpills, long activeAfter) implements Command {
        public static final int TAG = 1;

        /** In place of an arrival, for rows that came on time and have waited for a loan. */
        public static final long AFTER_LOAN = Long.MIN_VALUE;

        static Ingest read(ByteReader in, int version) {
            Stamp stamp = Stamp.read(in, version);
            return new Ingest(
                    stamp,
                    in.getLong(),
                    in.getBytes(),
                    version < Formats.SPILLS ? 0 : in.getVarint(),
                    version < Formats.SORTED_BATCHES ? 0 : in.getSigned());
        }

        @Override
        public void write(ByteWriter out) {
            stamp.write(out.putByte(TAG))
                    .putLong(arrivalMs)
                    .putBytes(batch)
                    .putVarint(searchedSpills)
                    .putSigned(activeAfter);
        }
    }

    /**
     * From here on the slides up to this one take no readings, and they close as fast as they can. Under a wall clock it
     * stops at the last that is due, since its entry may bring a longer lateness.
     */
    record Close(long through) implements Command {
        static final int TAG = 12;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putSigned(through);
        }
    }

    /**
     * Closes a held slide for all but the silent homes and new ones. Ignored unless it is the next, and may close.
     *
     * @param first whether it begins a hold. If not, the homes that were silent in the last slide still are, but for those that are back.
     */
    record CloseEarly(long slide, boolean first, LongList fallen, LongList back) implements Command {
        static final int TAG = 15;

        @Override
        public void write(ByteWriter out) {
            PackedLists.write(out.putByte(TAG).putSigned(slide).putBoolean(first), fallen);
            PackedLists.write(out, back);
        }
    }

    /** Closes a child's slide early, as its parent has. Ignored unless it is the next, and the parent's. */
    record ImportEarly(EarlySlide slide) implements Command {
        static final int TAG = 17;

        @Override
        public void write(ByteWriter out) {
            slide.write(out.putByte(TAG));
        }
    }

    /** Closes the slides that have closed early for some more homes, unless a reading for one has come after a time. */
    record Settle(LongList homes, long quietSinceMs) implements Command {
        static final int TAG = 16;

        @Override
        public void write(ByteWriter out) {
            PackedLists.write(out.putByte(TAG), homes);
            out.putSigned(quietSinceMs);
        }
    }

    /** The leader has found a second short, so what the slides up to this one gain is a backlog. */
    record Await(long through) implements Command {
        static final int TAG = 13;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putSigned(through);
        }
    }

    /** No partition will ask for a loan for the slides up to this one. */
    record ClosedEverywhere(long through) implements Command {
        static final int TAG = 14;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putSigned(through);
        }
    }

    /** Gives allowance away, but keeps so much for each slide asked about. Yields a {@link LoanReply}. */
    record Lend(LoanRequest request, List<Long> keep) implements Command {
        static final int TAG = 2;

        @Override
        public void write(ByteWriter out) {
            request.write(out.putByte(TAG));
            Formats.writeList(out, keep, out::putVarint);
        }
    }

    /** Takes in what a lender has given. */
    record Receive(LoanReply reply) implements Command {
        static final int TAG = 3;

        @Override
        public void write(ByteWriter out) {
            reply.write(out.putByte(TAG));
        }
    }

    /** Notes that every other partition has been asked for all that it has left of these slides. */
    record AskedAll(List<Long> slides) implements Command {
        static final int TAG = 4;

        @Override
        public void write(ByteWriter out) {
            Formats.writeList(out.putByte(TAG), slides, out::putSigned);
        }
    }

    /** Gives up every slide past this one, or past a later one that is in use already. Yields the last one kept. */
    record Fence(long atLeast) implements Command {
        static final int TAG = 5;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putSigned(atLeast);
        }
    }

    /** Puts back a fence that was lost with the end of the log. Its children own the later slides, so it is not chosen anew. */
    record KnownFence(long slide) implements Command {
        static final int TAG = 24;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putSigned(slide);
        }
    }

    /** Takes over the slides past the parent's fence. */
    record Inherit(long parentFence) implements Command {
        static final int TAG = 6;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putSigned(parentFence);
        }
    }

    /** Lets a child's senders add up to so many keys in all, at the cost of its parent's. Yields how many they may. */
    record GrantKeys(HashRange keys, int wanted) implements Command {
        static final int TAG = 22;

        public static GrantKeys read(ByteReader in) {
            return new GrantKeys(HashRange.read(in), in.getCount(Integer.MAX_VALUE));
        }

        public void writeFields(ByteWriter out) {
            keys.write(out).putVarint(wanted);
        }

        @Override
        public void write(ByteWriter out) {
            writeFields(out.putByte(TAG));
        }
    }

    /** Takes in what the parent has granted. */
    record TakeKeys(int lease) implements Command {
        static final int TAG = 23;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putVarint(lease);
        }
    }

    /** Up to format 5: hears of a parent's silence. */
    record Answer(long fence, long silentThrough) implements Command {
        static final int TAG = 9;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG).putSigned(fence).putLong(silentThrough);
        }
    }

    /** Up to format 5: takes in what has followed the fence. */
    record Foresee(long askedAtMs, Sequel sequel) implements Command {
        static final int TAG = 10;

        @Override
        public void write(ByteWriter out) {
            sequel.write(out.putByte(TAG).putLong(askedAtMs));
        }
    }

    /** Gives the counts of the closed slides up to one, which entries of an older format did not keep. */
    record Recount(long through, List<Integer> counts) implements Command {
        static final int TAG = 11;

        @Override
        public void write(ByteWriter out) {
            Sequel.writeCounts(out.putByte(TAG).putSigned(through), counts);
        }
    }

    /** Brings spilled pages back to the heap, so that their slides can close. */
    record Recall(List<Spills.Returned> pages) implements Command {
        static final int TAG = 8;

        @Override
        public void write(ByteWriter out) {
            Formats.writeList(out.putByte(TAG), pages, page -> page.write(out));
        }
    }

    /** What earlier entries did at the leader, oldest first. A replica that differs applies nothing more. */
    record Witness(List<Outcome> outcomes) implements Command {
        static final int TAG = 30;

        @Override
        public void write(ByteWriter out) {
            Formats.writeList(out.putByte(TAG), outcomes, outcome -> outcome.write(out));
        }
    }

    /** Since the upgrade, a majority has applied a {@link Witness} and found no difference. */
    record Agreed() implements Command {
        static final int TAG = 31;

        @Override
        public void write(ByteWriter out) {
            out.putByte(TAG);
        }
    }

    /** Takes over what the parent has refused as `future`. */
    record Remember(RefusedRows rows) implements Command {
        static final int TAG = 20;

        @Override
        public void write(ByteWriter out) {
            rows.write(out.putByte(TAG));
        }
    }

    /** Lets rows that were sent back be saved at their senders' next try. */
    record Forget(RefusedRows rows) implements Command {
        static final int TAG = 21;

        @Override
        public void write(ByteWriter out) {
            rows.write(out.putByte(TAG));
        }
    }

    /** Closes the next slides with the parent's readings for them. Ignored unless they are the next. */
    record Import(Extract extract) implements Command {
        static final int TAG = 7;

        @Override
        public void write(ByteWriter out) {
            extract.write(out.putByte(TAG));
        }
    }
}
