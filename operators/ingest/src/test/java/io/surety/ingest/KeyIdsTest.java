package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.keys.Answer;
import io.surety.protocol.keys.KnownKeys;
import io.surety.protocol.keys.NumberedBatch;
import io.surety.protocol.keys.RunPacker;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A reading's load is its plug's number, so one that is credited to another key shows. */
class KeyIdsTest {
    private static final long HOUR_MS = 3_600_000;

    private final TestStream stream = new TestStream(1, PLUGS, 1);
    private final Partition partition = stream.partitions.getFirst();
    private final KnownKeys keys = new KnownKeys(PLUGS, new RunPacker(PLUGS), 1, () -> true);

    @Test
    void knownKeysTakeNoRoomOnTheWireOrInTheLog() {
        long[] plugs = new SplittableRandom(1).longs(5000, 0, 1 << 29).toArray();
        ReadingBatch first = readings(0, plugs);
        Arrays.fill(first.longs(3), 0);
        int inFull = keys.encode(first).bytes().length;
        send(first);

        Arrays.fill(first.longs(0), stream.clockMs() + 1000);
        assertThat(keys.encode(first).bytes().length).isLessThan(inFull / 30);
        assertThat(stream.send(first)).isEqualTo(Verdicts.allSaved(5000));
        assertThat(stream.groups.getFirst().log.getLast().length).isLessThan(inFull / 30);
    }

    @Test
    void idsThatMayHavePassedToOtherKeysAreRefused() {
        send(readings(0, range(0, 100)));
        replaceFleet();

        KnownKeys.Sent sent = keys.encode(readings(1000, range(0, 100)));
        assertStale(partition.ingest(sent.bytes()));
        assertThat(answerTo(sent.withoutIds())).isEqualTo(Verdicts.allSaved(100));
        assertCredited(1000, range(0, 100));
    }

    @Test
    void idsThatAreReusedOnTheWayThroughTheLogAreRefused() {
        send(readings(0, range(0, 100)));
        stream.advance(HOUR_MS);
        stream.floor = Long.MAX_VALUE;
        var _ = partition.sync();
        stream.host.runFor(1);
        var _ = partition.ingest(readings(0, range(100, 200)).encode());

        assertStale(partition.ingest(keys.encode(readings(1000, range(0, 100))).bytes()));
        assertThat(partition.blocks().keys().idLimit()).isEqualTo(100);
    }

    @Test
    void anotherTablesIdsAreRefused() {
        TestStream other = new TestStream(2, PLUGS, 1);
        other.send(readings(0, range(100, 200)));
        send(readings(0, range(0, 100)));

        var reply = other.partitions
                .getFirst()
                .ingest(keys.encode(readings(1000, range(0, 100))).bytes());
        assertThatThrownBy(() -> other.host.await(reply)).hasMessageContaining("send its keys");
    }

    @Test
    void aRefusedReadingDoesNotKeepItsIdAlive() {
        send(readings(0, range(0, 100)));
        assertThat(send(readings(2 * HOUR_MS, range(0, 100))).count(Verdict.FUTURE))
                .isEqualTo(100);
        replaceFleet();

        assertStale(partition.ingest(keys.encode(readings(1000, range(0, 100))).bytes()));
    }

    @Test
    void rowsThatAreHandedBackComeWithTheirKeysAndConfirmNoId() {
        send(readings(0, range(0, 100)));
        stream.host.await(partition.fence(Long.MIN_VALUE));

        Receipt receipt = stream.host.await(
                partition.ingest(keys.encode(readings(1000, range(0, 101))).bytes()));
        assertThat(receipt.elsewhere()).hasSize(101);
        assertThat(receipt.keyIds()).isNull();
        assertThat(receipt.withKeys()).isEqualTo(readings(1000, range(0, 101)).encode());
    }

    @Test
    void rowsWithIdsGetEveryVerdictInTheirSendersOrder() {
        send(readings(0, range(0, 100)));
        stream.advance(7000);
        send(readings(0, range(0, 50)));

        ReadingBatch mixed = new ReadingBatch(PLUGS, 0);
        for (long plug = 99; plug >= 0; plug--) {
            for (long afterMs : List.of(60_000L, 0L, -6000L, -7000L, 1L)) {
                mixed.addRow(readings(afterMs, plug), 0);
            }
        }
        for (boolean spoilt : List.of(false, true)) {
            mixed.longs(3)[4] = spoilt ? Long.MAX_VALUE : 99;
            mixed.longs(3)[3] = spoilt ? 0 : 99;
            Verdicts verdicts = send(mixed);
            for (int row = 5; row < mixed.size(); row += 5) {
                Verdict fresh = spoilt ? Verdict.DUPLICATE : Verdict.SAVED;
                assertThat(IntStream.range(row, row + 5).mapToObj(verdicts::of))
                        .containsExactly(
                                Verdict.FUTURE,
                                row < 250 ? fresh : Verdict.DUPLICATE,
                                Verdict.LATE,
                                Verdict.DUPLICATE,
                                fresh);
            }
            assertThat(verdicts.of(3)).isEqualTo(spoilt ? Verdict.CONFLICT : Verdict.DUPLICATE);
            assertThat(verdicts.of(4)).isEqualTo(spoilt ? Verdict.INVALID : Verdict.SAVED);
        }
    }

    @Test
    void aRunThatIsSentAgainIsADuplicateOnlyIfNothingDiffers() {
        send(readings(0, range(0, 100)));
        ReadingBatch batch = readings(1, range(0, 100));
        assertThat(send(batch)).isEqualTo(Verdicts.allSaved(100));
        assertThat(send(batch).count(Verdict.DUPLICATE)).isEqualTo(100);
        assertThat(send(readings(2, range(0, 100)))).isEqualTo(Verdicts.allSaved(100));

        batch.longs(3)[99]--;
        Verdicts changed = send(batch);
        assertThat(changed.count(Verdict.DUPLICATE)).isEqualTo(99);
        assertThat(changed.of(99)).isEqualTo(Verdict.CONFLICT);
    }

    @Test
    void damagedBatchesFailAloneAndHaltNothing() {
        send(readings(0, range(0, 3000)));
        ReadingBatch batch = readings(
                1000,
                LongStream.range(0, 3050)
                        .filter(plug -> plug < 40 || plug % 41 == 0)
                        .toArray());
        batch.longs(0)[60] += 7;
        byte[] good = keys.encode(batch).bytes();
        assertThat(NumberedBatch.decode(good).runs()).isNotEmpty();

        for (int trial = 0; trial < 5000; trial++) {
            byte[] damaged = good.clone();
            damaged[stream.random.nextInt(damaged.length)] = (byte) stream.random.nextInt();
            Throwable failure = stream.host.await(partition.ingest(damaged).handle((_, thrown) -> thrown));
            if (failure != null) {
                assertThat(((SuretyException) failure).code()).isIn(ErrorCode.BAD_REQUEST, ErrorCode.STALE_KEY_IDS);
            }
        }
        stream.advance(HOUR_MS);
        Replay.check(stream, 0);
    }

    @Test
    void rowsKeepTheirKeysThroughGapsSwapsStrangersAndReuse() {
        SplittableRandom random = new SplittableRandom(2);
        stream.floor = Long.MAX_VALUE;
        for (long step = 0; step < 200; step++) {
            int skipOneIn = 2 << random.nextInt(8);
            long[] plugs = LongStream.range(step * 20, step * 20 + 1000)
                    .filter(_ -> random.nextInt(skipOneIn) > 0)
                    .toArray();
            for (int swaps = random.nextInt(1 << random.nextInt(10)); swaps > 0; swaps--) {
                int one = random.nextInt(plugs.length);
                int other = random.nextInt(plugs.length);
                long plug = plugs[one];
                plugs[one] = plugs[other];
                plugs[other] = plug;
            }
            stream.useIds = step % 7 > 0;
            assertThat(stream.send(readings(0, plugs))).isEqualTo(Verdicts.allSaved(plugs.length));
            assertCredited(0, plugs);
            stream.advance(random.nextInt(10) == 0 ? HOUR_MS : 10_000);
        }
        assertThat(partition.blocks().keys().idLimit()).as("ids are reused").isLessThan(2500);
    }

    /** An hour passes, and other plugs take all the ids. */
    private void replaceFleet() {
        stream.floor = Long.MAX_VALUE;
        stream.advance(HOUR_MS);
        stream.send(readings(0, range(100, 200)));
        assertThat(partition.blocks().keys().idLimit()).isEqualTo(100);
    }

    private void assertCredited(long afterMs, long... plugs) {
        long slide = StreamSchema.slideOf(stream.clockMs() + afterMs);
        stream.advance(7000);
        BlockSource blocks = partition.blocks();
        Block block = blocks.read(slide);
        long[] credited = IntStream.range(0, block.size())
                .mapToLong(row -> blocks.keys().longPart(block.keyIds()[row], 1))
                .toArray();
        assertThat(credited).isEqualTo(Arrays.copyOf(block.column(3), block.size()));
        assertThat(LongStream.of(credited).sorted().toArray())
                .isEqualTo(LongStream.of(plugs).sorted().toArray());
    }

    private void assertStale(CompletableFuture<Receipt> reply) {
        assertThatThrownBy(() -> stream.host.await(reply))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.STALE_KEY_IDS));
    }

    private Verdicts send(ReadingBatch batch) {
        return answerTo(keys.encode(batch));
    }

    private Verdicts answerTo(KnownKeys.Sent sent) {
        Receipt receipt = stream.host.await(partition.ingest(sent.bytes()));
        Answer answer = new Answer(receipt.verdicts(), receipt.keyIds());
        sent.learnFrom(answer);
        return sent.verdictsOf(answer);
    }

    private ReadingBatch readings(long afterMs, long... plugs) {
        return TestStream.plugs(LongStream.of(plugs)
                .mapToObj(plug -> new long[] {stream.clockMs() + afterMs, plug / 7, plug, plug})
                .toArray(long[][]::new));
    }

    private static long[] range(long from, long to) {
        return LongStream.range(from, to).toArray();
    }
}
