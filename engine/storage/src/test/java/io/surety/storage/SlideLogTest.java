package io.surety.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SingleMachine;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlideLogTest {
    private static final int MANY = 200_000;

    private final SingleMachine machine = new SingleMachine(1);
    private final SimulatedDisk disk = machine.diskFaults();
    private SlideLog log = open();

    private SlideLog open() {
        return SlideLog.open(machine.disk(), "log", machine.loop());
    }

    private void forceAndReopen() {
        machine.await(log.force());
        machine.runFor(100);
        machine.restart();
        log = open();
    }

    private static Span values(long after, long through, int bytes) {
        return new Span(
                after,
                through,
                LongStream.rangeClosed(after + 1, through)
                        .mapToObj(slide -> new Span.Item(slide, new byte[bytes]))
                        .toList());
    }

    @Test
    void jumpsOfYearsCostAFewBytes() {
        for (long year = -50; year < 50; year++) {
            log.append(Span.empty(year * 31_536_000, (year + 1) * 31_536_000));
        }
        forceAndReopen();
        assertThat(log.heldThrough(-1_000_000_000)).isEqualTo(50 * 31_536_000L);
        assertThat(disk.paths()).hasSize(1);
        assertThat(log.diskBytes()).isEqualTo(disk.usedBytes()).isLessThan(1_000);
    }

    @Test
    void anIdleLogIsTrimmed() {
        for (long slide = 0; slide < 50_000; slide++) {
            log.append(Span.empty(slide, slide + 1));
            log.dropThrough(slide - 3_600);
        }
        assertThat(log.diskBytes()).isLessThan(50_000);
        assertThat(log.heldThrough(50_000 - 3_600)).isEqualTo(50_000);
    }

    @Test
    void sealedFilesAreOpenedFromTheirFooters() {
        log.append(values(0, 90_112, 30));
        forceAndReopen();
        assertThat(log.diskBytes()).isLessThan(90_112 * 44);
        assertThat(disk.bytesRead()).isLessThan(90_112 * 4);
        assertThat(log.read(0, Long.MAX_VALUE, Integer.MAX_VALUE).items()).hasSize(90_112);
    }

    @Test
    void aPartOfALargeValueCostsAChunkOrTwo() {
        log.append(values(0, 1, 5_000_000));
        assertThat(log.getPart(1, 3_000_000, 100)).hasSize(100);
        assertThat(log.getPart(1, 4_999_990, Integer.MAX_VALUE)).hasSize(10);
        assertThat(disk.bytesRead()).isLessThan(10_000);
    }

    @Test
    void theHeadAndAHoleGrowWithoutNewFiles() {
        for (long slide = 0; slide < 100; slide++) {
            log.append(values(1_000 + slide, 1_001 + slide, 10));
            log.append(values(slide, slide + 1, 10));
        }
        assertThat(disk.paths()).hasSize(2);
    }

    @Test
    void scrubbingFindsOneDamagedSlideAndItsRepairLasts() {
        log.append(values(0, 100, 1_000));
        disk.flipByte(disk.paths().getFirst(), 50_000);
        for (int i = 0; i < 10; i++) {
            log.scrub(10_000);
        }
        assertThat(log.heldThrough(0)).isEqualTo(49);
        assertThat(log.heldThrough(50)).isEqualTo(100);
        log.append(values(0, 100, 1_000));
        forceAndReopen();
        assertThat(log.read(0, 100, Integer.MAX_VALUE).items()).hasSize(100);
    }

    @Test
    void aLargeValueIsScrubbedInPartsAndToItsEnd() {
        log.append(values(0, 2, 100_000));
        disk.flipByte(disk.paths().getFirst(), 200_000);
        for (int i = 0; i < 19; i++) {
            log.scrub(10_000);
            assertThat(log.heldThrough(0)).isEqualTo(2);
        }
        log.scrub(10_000);
        assertThat(log.heldThrough(0)).isEqualTo(1);
    }

    @Test
    void aLongLogKeepsFewOfItsIndexesOnTheHeap() {
        fillWithManySealedFiles();
        long bound = 16 * 12 * SegmentLimits.DEFAULT.maxSlides();
        assertThat(log.indexBytes()).isLessThan(bound);
        forceAndReopen();
        assertThat(log.read(0, MANY, Integer.MAX_VALUE).items()).hasSize(MANY);
        assertThat(log.previousItem(7)).isEqualTo(7);
        assertThat(log.indexBytes()).isLessThan(bound);
    }

    @Test
    void aFooterThatIsDamagedWhileItsIndexIsOffTheHeapCostsNothing() {
        String oldest = fillWithManySealedFiles();
        disk.flipByte(oldest, machine.disk().open(oldest).size() - 20);
        assertThat(log.read(0, MANY, Integer.MAX_VALUE).items()).hasSize(MANY);
    }

    @Test
    void aFileThatLosesItsEndWhileItsIndexIsOffTheHeapBecomesAHoleAndNotEmptySlides() {
        machine.disk().open(fillWithManySealedFiles()).truncate(100);
        assertThat(log.nextItem(2_000)).isEqualTo(2_001);
        assertThatThrownBy(() -> log.get(2_001)).isInstanceOf(MissingSlidesException.class);
        assertThat(log.heldThrough(0)).isZero();
        log.append(values(0, 5_000, 1));
        assertThat(log.read(0, MANY, Integer.MAX_VALUE).items()).hasSize(MANY);
    }

    /** Returns the path of the oldest. */
    private String fillWithManySealedFiles() {
        log.append(values(0, MANY, 1));
        machine.await(log.force());
        machine.runFor(1_000);
        return "log/0_0.slides";
    }

    @Test
    void aFullDiskLosesNothing() {
        log.append(values(0, 1, 100));
        disk.fill(10);
        assertThatThrownBy(() -> log.append(values(1, 2, 100))).isInstanceOf(UncheckedIOException.class);
        assertThat(log.heldThrough(0)).isEqualTo(1);
        disk.heal();
        log.append(values(1, 2, 100));
        forceAndReopen();
        assertThat(log.heldThrough(0)).isEqualTo(2);
    }

    /** Those releases know nothing of cuts, and would serve what was cut off. */
    @Test
    void readersOfTheFirstVersionRefuseItsFilesButItReadsTheirs() {
        log.append(values(0, 2, 100));
        forceAndReopen();
        String path = disk.paths().iterator().next();
        byte[] file = Objects.requireNonNull(machine.disk().read(path));
        byte[] header = Arrays.copyOf(file, CheckedFile.ENVELOPE_BYTES);
        assertThatThrownBy(() -> CheckedFile.unwrap(path, 1, 1, header)).hasMessageContaining("has format version");

        System.arraycopy(CheckedFile.wrap(1), 0, file, 0, header.length);
        machine.await(machine.disk().replace(path, file));
        forceAndReopen();
        assertThat(log.heldThrough(0)).isEqualTo(2);
        assertThat(log.get(2)).hasSize(100);
    }

    @Test
    void aNewerFormatIsRefusedUntouched() {
        machine.await(machine.disk().replace("log/1_0.slides", new byte[5]));
        machine.await(CheckedFile.write(machine.disk(), "log/2_0.slides", SegmentFormat.VERSION + 1, new byte[0]));
        assertThatThrownBy(this::open)
                .hasMessageContaining("log/2_0.slides has format version " + (SegmentFormat.VERSION + 1));
        assertThat(disk.paths()).hasSize(2);
    }

    @Test
    void refusesItemsOutsideTheirSpan() {
        Span span = new Span(0, 5, List.of(new Span.Item(6, new byte[1])));
        assertThatThrownBy(() -> log.append(span)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aFileThatIsFarFromFullCanBeMadeToGoWithItsSlides() {
        for (long slide = 0; slide < 200; slide++) {
            log.append(values(slide, slide + 1, 100_000));
            log.dropSoonThrough(slide - 5);
            machine.runFor(100);
            assertThat(log.diskBytes()).isLessThan(1_500_000);
        }
        forceAndReopen();
        assertThat(log.read(194, 200, Integer.MAX_VALUE).items()).hasSize(6);
    }
}
