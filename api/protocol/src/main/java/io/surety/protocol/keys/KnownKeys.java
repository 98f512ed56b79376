package io.surety.protocol.keys;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The key ids that a sender has learnt from one partition. Beside each is the newest slide in which its key is known to
 * have a saved reading, which is what {@link NumberedBatch} needs to prove the id still good. Not thread-safe.
 */
public final class KnownKeys {
    private static final int BYTES_A_KEY = Integer.BYTES + Long.BYTES;
    private static final int FEWEST_TO_REVIEW = 1 << 12;

    /** All that was learnt from one key table. A key's place is its number in the index, which is the sender's own order. */
    private static final class Memory {
        final KeyIndex index;
        int[] ids = {};
        long[] newestSlides = {};
        long table = NumberedBatch.NO_TABLE;
        long activeAfter = Long.MIN_VALUE;
        long strangersUntilReview = FEWEST_TO_REVIEW;

        Memory(KeyIndex index) {
            this.index = index;
        }
    }

    private final StreamSchema schema;
    private final RunPacker packer;
    private final long hashSeed;
    private final BooleanSupplier mayGrow;
    private Memory memory;

    /** While it may not grow it learns no new keys, and they travel in full. The packer may be shared on one thread. */
    public KnownKeys(StreamSchema schema, RunPacker packer, long hashSeed, BooleanSupplier mayGrow) {
        this.schema = schema;
        this.packer = packer;
        this.hashSeed = hashSeed;
        this.mayGrow = mayGrow;
        memory = new Memory(new KeyIndex(schema, hashSeed));
    }

    public long heapBytes() {
        return memory.index.heapBytes() + (long) BYTES_A_KEY * memory.ids.length;
    }

    /** Numbers the keys that it knows. The batch must not change until the answer has been taken in. */
    public Sent encode(ReadingBatch batch) {
        int[] places = new int[batch.size()];
        int[] ids = new int[batch.size()];
        memory.index.findAll(batch, places);
        long leastActive = Long.MAX_VALUE;
        for (int row = 0; row < places.length; row++) {
            long newest = places[row] == KeyIndex.ABSENT ? Long.MIN_VALUE : memory.newestSlides[places[row]];
            if (newest > memory.activeAfter) {
                ids[row] = memory.ids[places[row]];
                leastActive = Math.min(leastActive, newest);
            } else {
                ids[row] = KeyIndex.ABSENT;
            }
        }
        RunPacker.Packed packed = packer.pack(batch, ids);
        byte[] strangers = packed.strangers().encode();
        return new Sent(
                new NumberedBatch(memory.table, leastActive - 1, packed.runs(), strangers).encode(),
                batch,
                places,
                packed);
    }

    private void forget() {
        memory = new Memory(new KeyIndex(schema, hashSeed));
    }

    /** A batch on its way. Its bytes may be sent any number of times. */
    public final class Sent {
        private final Memory source = memory;
        private final byte[] bytes;
        private final ReadingBatch batch;
        private final int[] places;
        private final int[] sourceRows;
        private final int numberedRows;
        private final List<Run> runs;

        private Sent(byte[] bytes, ReadingBatch batch, int[] places, RunPacker.Packed packed) {
            this.bytes = bytes;
            this.batch = batch;
            this.places = places;
            sourceRows = packed.sourceRows();
            numberedRows = sourceRows.length - packed.strangers().size();
            runs = packed.runs();
        }

        public byte[] bytes() {
            return bytes;
        }

        public boolean hasIds() {
            return numberedRows > 0;
        }

        /** The verdicts in the batch's own order. */
        public Verdicts verdictsOf(Answer answer) {
            return new Verdicts.Builder().scatter(answer.verdicts(), sourceRows).build(sourceRows.length);
        }

        public void learnFrom(Answer answer) {
            KeyIds told = answer.keyIds();
            if (told == null || source != memory || told.ids().length != sourceRows.length - numberedRows) {
                return;
            }
            if (source.table != NumberedBatch.NO_TABLE && source.table != told.table()) {
                forget();
                return;
            }
            source.table = told.table();
            source.activeAfter = Math.max(source.activeAfter, told.activeAfter());
            renewSaved(answer.verdicts().runs());
            learnStrangers(told);
        }

        /** The partition would not trust its ids. Returns the batch with its keys. */
        public Sent withoutIds() {
            if (source == memory) {
                forget();
            }
            int[] absent = new int[batch.size()];
            Arrays.fill(absent, KeyIndex.ABSENT);
            byte[] keyed =
                    new NumberedBatch(NumberedBatch.NO_TABLE, Long.MAX_VALUE, List.of(), batch.encode()).encode();
            return new Sent(keyed, batch, absent, packer.pack(batch, absent));
        }

        private void renewSaved(List<Verdicts.Run> unsaved) {
            long[] newestSlides = source.newestSlides;
            int row = 0;
            int next = 0;
            for (Run run : runs) {
                for (int end = row + run.rows(); row < end; ) {
                    int savedEnd = next < unsaved.size()
                            ? Math.min(end, unsaved.get(next).first())
                            : end;
                    for (; row < savedEnd; row++) {
                        int place = places[sourceRows[row]];
                        newestSlides[place] = Math.max(newestSlides[place], run.slide());
                    }
                    if (row < end) {
                        row = Math.min(end, unsaved.get(next).last() + 1);
                        next += row > unsaved.get(next).last() ? 1 : 0;
                    }
                }
            }
        }

        private void learnStrangers(KeyIds told) {
            boolean hasRoom = told.ids().length > 0 && mayGrow.getAsBoolean();
            for (int stranger = 0; stranger < told.ids().length; stranger++) {
                long id = told.ids()[stranger];
                if (id >= 0 && id < KeyIndex.MAX_KEYS) {
                    int place = placeOf(sourceRows[numberedRows + stranger], hasRoom);
                    // Answers can overtake one another.
                    if (place != KeyIndex.ABSENT && told.newestSlides()[stranger] > source.newestSlides[place]) {
                        source.ids[place] = (int) id;
                        source.newestSlides[place] = told.newestSlides()[stranger];
                    }
                }
            }
            source.strangersUntilReview -= told.ids().length;
            if (source.strangersUntilReview < 0) {
                review();
            }
        }

        private int placeOf(int row, boolean hasRoom) {
            KeyIndex index = source.index;
            int place = places[row] == KeyIndex.ABSENT ? index.find(batch, row) : places[row];
            if (place == KeyIndex.ABSENT && hasRoom && index.size() < KeyIndex.MAX_KEYS) {
                place = index.size();
                index.put(place, batch, row);
                if (place == source.ids.length) {
                    source.ids = Arrays.copyOf(source.ids, index.capacity());
                    source.newestSlides = Arrays.copyOf(source.newestSlides, index.capacity());
                }
                source.newestSlides[place] = Long.MIN_VALUE;
            }
            return place;
        }

        /** Starts afresh once most of its keys have died. */
        private void review() {
            int size = source.index.size();
            source.strangersUntilReview = Math.max(FEWEST_TO_REVIEW, size / 2);
            long active = Arrays.stream(source.newestSlides, 0, size)
                    .filter(slide -> slide > source.activeAfter)
                    .count();
            if (active < size / 2) {
                forget();
            }
        }
    }
}
