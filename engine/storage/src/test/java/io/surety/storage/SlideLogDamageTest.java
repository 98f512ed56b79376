package io.surety.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SingleMachine;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a log holds after a restart, when some of it was damaged or overruled. */
class SlideLogDamageTest {
    private static final String FIRST_FILE = "log/0_0.slides";
    private static final int VALUE_BYTES = 100;
    private static final int RECORD_BYTES = 6 + VALUE_BYTES + Checksum.BYTES;

    private final SingleMachine machine = new SingleMachine(1);
    private final SimulatedDisk disk = machine.diskFaults();
    private SlideLog log = open();

    @Test
    void damageThatWasFoundInASealedFileIsStillAHoleAfterARestart() {
        log.append(values(0, 5_000, 1));
        forceAndReopen();
        disk.flipByte(FIRST_FILE, headerOf(8) + 50);
        log.scrub(Integer.MAX_VALUE);
        forceAndReopen();

        assertThat(log.heldThrough(0)).isEqualTo(7);
        assertThat(log.heldThrough(8)).isEqualTo(5_000);
    }

    @Test
    void aDamagedHeaderInAnUnsealedFileCostsOneSlide() {
        log.append(values(0, 20, 1));
        disk.flipByte(FIRST_FILE, headerOf(8));
        forceAndReopen();

        assertThat(log.heldThrough(0)).isEqualTo(7);
        assertThat(log.heldThrough(8)).isEqualTo(20);
        assertThat(log.read(8, 20, Integer.MAX_VALUE).items()).hasSize(12);
    }

    @Test
    void aZeroedSectorCostsTheSlidesInItEvenOnceTheFileIsSealed() {
        log.append(values(0, 20, 1));
        machine.disk().open(FIRST_FILE).write(headerOf(8), new byte[512], 0, 512);
        forceAndReopen();
        log.append(values(20, 5_000, 1));
        forceAndReopen();

        assertThat(log.heldThrough(0)).isEqualTo(7);
        assertThat(log.holeEnd(7)).isEqualTo(12);
        assertThat(log.read(12, 5_000, Integer.MAX_VALUE).items()).hasSize(4_988);
    }

    @Test
    void anUnreadableSectorInAnUnsealedFileCostsTheSlidesOfItsPage() {
        log.append(values(0, 200, 1));
        disk.makeUnreadable(FIRST_FILE, 5_000);
        forceAndReopen();

        assertThat(log.heldThrough(0)).isEqualTo(37);
        assertThat(log.heldThrough(75)).isEqualTo(200);
    }

    @Test
    void anUnreadableFooterCostsNothingBeforeItsPage() {
        log.append(values(0, 5_000, 1));
        forceAndReopen();
        disk.makeUnreadable(FIRST_FILE, disk.size(FIRST_FILE) - 1);
        forceAndReopen();

        assertThat(log.heldThrough(0)).isEqualTo(5_000);
    }

    @Test
    void slidesThatWereOverruledStayGoneWithAllThatFollowedThem() {
        log.append(values(0, 5_000, 1));
        log.overrule(values(0, 10, 1));
        assertThat(log.heldThrough(0)).isEqualTo(5_000);

        log.overrule(Span.empty(10, 11));
        log.overrule(values(11, 12, 2));
        forceAndReopen();

        assertThat(log.heldThrough(0)).isEqualTo(12);
        assertThat(log.holeEnd(12)).isEqualTo(Long.MAX_VALUE);
        assertThat(log.get(10)).containsOnly(1);
        assertThat(log.get(11)).isNull();
        assertThat(log.get(12)).containsOnly(2);
    }

    @Test
    void aLogGrowsPastItsCutAndLeavesNoFileBehind() {
        log.append(values(0, 20, 1));
        log.cutAfter(10);
        forceAndReopen();
        log.append(values(20, 30, 2));
        log.append(values(10, 20, 2));
        forceAndReopen();

        assertThat(log.read(10, 30, Integer.MAX_VALUE).hasSameItems(values(10, 30, 2)))
                .isTrue();
        log.dropThrough(30);
        assertThat(disk.paths()).isEmpty();
    }

    private SlideLog open() {
        return SlideLog.open(machine.disk(), "log", machine.loop());
    }

    private void forceAndReopen() {
        machine.await(log.force());
        machine.runFor(100);
        machine.restart();
        log = open();
    }

    private static long headerOf(long slide) {
        return CheckedFile.ENVELOPE_BYTES + (slide - 1) * RECORD_BYTES;
    }

    private static Span values(long after, long through, int filling) {
        byte[] value = new byte[VALUE_BYTES];
        Arrays.fill(value, (byte) filling);
        return new Span(
                after,
                through,
                LongStream.rangeClosed(after + 1, through)
                        .mapToObj(slide -> new Span.Item(slide, value))
                        .toList());
    }
}
