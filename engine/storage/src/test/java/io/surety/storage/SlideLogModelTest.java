package io.surety.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SingleMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Random operations and faults, against an array of the true values and the sets of held and durable slides. */
class SlideLogModelTest {
    private static final int SLIDES = 150;

    @Test
    void agreesWithTheModel() {
        for (long seed = 0; seed < Long.getLong("seeds", 300); seed++) {
            try {
                new Run(seed).run();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    private static final class Run {
        final SingleMachine machine;
        final RandomGenerator random;
        final SegmentLimits limits;
        final boolean corrupting;
        final byte[][] truth = new byte[SLIDES + 1][];
        final BitSet held = new BitSet();
        final BitSet durable = new BitSet();
        SlideLog log;

        Run(long seed) {
            machine = new SingleMachine(seed);
            random = machine.simulation().random();
            limits = new SegmentLimits(random.nextInt(200, 60_000), random.nextInt(1, 60), random.nextInt(200));
            corrupting = seed % 2 == 0;
            for (int slide = 1; slide <= SLIDES; slide++) {
                if (random.nextInt(3) > 0) {
                    int[] sizes = {0, 30, 30, random.nextInt(300), 4096, random.nextInt(13_000)};
                    truth[slide] = new byte[sizes[random.nextInt(sizes.length)]];
                    random.nextBytes(truth[slide]);
                }
            }
            log = SlideLog.open(machine.disk(), "log", machine.loop(), limits);
        }

        void run() {
            for (int step = 0; step < 120; step++) {
                switch (random.nextInt(14)) {
                    case 0, 1, 2 -> append(random.nextInt(SLIDES), random.nextInt(20));
                    case 3, 4 -> append(held.nextClearBit(1) - 1, random.nextInt(8));
                    case 5 -> force();
                    case 6 -> machine.runFor(random.nextInt(3));
                    case 7 -> reopen(random.nextBoolean());
                    case 8 -> drop(random.nextInt(SLIDES / 4));
                    case 9 -> corrupt();
                    default -> read(random.nextInt(SLIDES));
                }
                checkQueries(random.nextInt(SLIDES + 1));
            }
            reopen(true);
            scrubAll();
            append(0, SLIDES);
            force();
            reopen(true);
            assertThat(log.read(0, SLIDES, Integer.MAX_VALUE).through()).isEqualTo(SLIDES);
            checkValues(log.read(0, SLIDES, Integer.MAX_VALUE));
        }

        void append(int after, int slides) {
            int through = Math.min(SLIDES, after + slides);
            log.append(span(after, through));
            held.set(after + 1, through + 1);
        }

        Span span(int after, int through) {
            List<Span.Item> items = new ArrayList<>();
            for (int slide = after + 1; slide <= through; slide++) {
                if (truth[slide] != null) {
                    items.add(new Span.Item(slide, truth[slide]));
                }
            }
            return new Span(after, through, items);
        }

        void force() {
            machine.await(log.force());
            durable.or(held);
        }

        void reopen(boolean losePower) {
            if (losePower) {
                machine.powerCycle();
            } else {
                machine.restart();
            }
            log = SlideLog.open(machine.disk(), "log", machine.loop(), limits);
            BitSet promised = (BitSet) (losePower ? durable : held).clone();
            observe();
            promised.andNot(held);
            if (!corrupting) {
                assertThat(promised.stream()).as("slides lost").isEmpty();
            }
        }

        void drop(int slide) {
            log.dropThrough(slide);
            BitSet kept = held.get(slide + 1, SLIDES + 1);
            observe();
            assertThat(held.get(slide + 1, SLIDES + 1)).isEqualTo(kept);
            durable.clear(0, slide + 1);
        }

        void corrupt() {
            List<String> paths = machine.diskFaults().paths();
            if (corrupting && !paths.isEmpty()) {
                machine.diskFaults().flipByte(paths.get(random.nextInt(paths.size())));
            }
        }

        void scrubAll() {
            log.scrub(Integer.MAX_VALUE);
            observe();
        }

        void observe() {
            for (int slide = 1; slide <= SLIDES; slide++) {
                held.set(slide, log.heldThrough(slide - 1) >= slide);
            }
        }

        void read(int after) {
            int slide = after + 1;
            int through = slide + random.nextInt(40);
            int maxBytes = random.nextInt(1, 30_000);
            try {
                if (random.nextBoolean()) {
                    Span span = log.read(after, through, maxBytes);
                    checkValues(span);
                    if (corrupting) {
                        observe();
                    }
                    assertThat(span.through()).isEqualTo(expectedEnd(after, through, maxBytes));
                } else {
                    byte[] value = truth[slide] == null ? new byte[0] : truth[slide];
                    int from = random.nextInt(value.length + 2);
                    int length = random.nextInt(6_000);
                    assertThat(log.getPart(slide, from, length))
                            .isEqualTo(Arrays.copyOfRange(
                                    value, Math.min(from, value.length), Math.min(from + length, value.length)));
                    assertThat(log.get(slide)).isEqualTo(truth[slide]);
                }
                assertThat(held.get(slide)).isTrue();
            } catch (MissingSlidesException e) {
                assertThat(corrupting || !held.get(slide)).isTrue();
                held.clear(slide);
            }
        }

        long expectedEnd(int after, int through, int maxBytes) {
            int end = after;
            for (int bytes = 0; end < through && held.get(end + 1) && bytes < maxBytes; ) {
                end++;
                bytes += truth[end] == null ? 0 : truth[end].length;
            }
            return end;
        }

        void checkValues(Span span) {
            List<Span.Item> expected =
                    span((int) span.after(), (int) span.through()).items();
            assertThat(span.items()).hasSameSizeAs(expected);
            for (int i = 0; i < expected.size(); i++) {
                assertThat(span.items().get(i).slide())
                        .isEqualTo(expected.get(i).slide());
                assertThat(span.items().get(i).value())
                        .isEqualTo(expected.get(i).value());
            }
        }

        void checkQueries(int slide) {
            assertThat(log.heldThrough(slide)).isEqualTo(held.nextClearBit(slide + 1) - 1);
            int nextHeld = held.nextSetBit(slide + 1);
            assertThat(log.holeEnd(slide)).isEqualTo(nextHeld < 0 ? Long.MAX_VALUE : nextHeld - 1);
            long[] items =
                    held.stream().filter(s -> truth[s] != null).asLongStream().toArray();
            assertThat(log.nextItem(slide))
                    .isEqualTo(Arrays.stream(items).filter(s -> s > slide).min().orElse(Long.MAX_VALUE));
            assertThat(log.previousItem(slide))
                    .isEqualTo(
                            Arrays.stream(items).filter(s -> s <= slide).max().orElse(Long.MIN_VALUE));
        }
    }
}
