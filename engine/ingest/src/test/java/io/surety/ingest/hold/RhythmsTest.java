package io.surety.ingest.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.Formats;
import io.surety.kernels.Marks;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import io.surety.workload.PlugStream;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RhythmsTest {
    private record Known(long lastSlide, long rhythm) {}

    /** The fleet skips, falls silent, shrinks and grows, and its ids pass to other keys. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 20})
    void learningByWordsIsLearningKeyByKey(int floorLag) {
        SplittableRandom random = new SplittableRandom(floorLag);
        SingleMachine host = new SingleMachine(1);
        SlideLog log = SlideLog.open(host.disk(), "blocks", host.loop());
        BlockStore store = new BlockStore(PlugStream.SCHEMA, () -> log, 0, 1);
        Rhythms rhythms = new Rhythms(0);
        Map<Integer, Known> expected = new HashMap<>();
        long repeats = 0;
        for (long slide = 1; slide < 900; slide += random.nextInt(80) == 0 ? 3 : 1) {
            ReadingBatch batch = fleet(random, slide, slide / 200 % 2 == 0 ? 300 : 70);
            store.addAll(batch);
            long[] keyBits = Lesson.after(slide - 1, slide, store).keyBits();
            assertThat(Marks.count(keyBits, keyBits.length)).isEqualTo(batch.size());
            rhythms.learnThrough(slide, store);
            for (int row = 0; row < batch.size(); row++) {
                int id = store.keys().find(batch, row);
                Known last = expected.get(id);
                boolean known = last != null && last.lastSlide > store.floor();
                expected.put(
                        id, new Known(slide, known ? Rhythm.after(last.rhythm, slide - last.lastSlide) : Rhythm.NONE));
                repeats += known ? 1 : 0;
            }
            for (int id = 0; id < store.keys().idLimit(); id++) {
                assertThat(new Known(rhythms.lastSlide(id), rhythms.of(id))).isEqualTo(expected.get(id));
            }
            assertThat(rhythms.census(0, slide).repeats()).isEqualTo(repeats);

            store.closeThrough(slide);
            store.raiseFloor(slide < 100 ? 0 : slide - floorLag);
            store.keys().freeThrough(store.floor());
            rhythms = random.nextInt(10) > 0 ? rhythms : random.nextBoolean() ? rhythms.copy() : restored(rhythms);
        }
    }

    private static Rhythms restored(Rhythms rhythms) {
        ByteWriter out = new ByteWriter();
        rhythms.write(out);
        return Rhythms.read(new ByteReader(out.toBytes()), Formats.VERSION);
    }

    private static ReadingBatch fleet(SplittableRandom random, long slide, int plugs) {
        ReadingBatch batch = new ReadingBatch(PlugStream.SCHEMA, plugs);
        for (int plug = 0; plug < plugs; plug++) {
            if (plug % 10 == 0 ? slide % 2 == 0 || random.nextInt(100) == 0 : random.nextInt(100) > 0) {
                int row = batch.addRow();
                batch.longs(PlugStream.SCHEMA.timeColumn())[row] = slide * 1000 - 1;
                batch.longs(PlugStream.SCHEMA.keyColumns().get(1))[row] = plug;
            }
        }
        return batch;
    }
}
