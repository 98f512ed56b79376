package io.surety.dataflow.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.dataflow.feed.Mark;
import io.surety.mesh.Links;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Inputs;
import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Output;
import io.surety.operators.graph.Start;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator that adds up the bytes of two parts of a source, which a split then replaces with a third. */
class OperatorHostTest {
    private static final long FENCE = 3;

    private final Simulation simulation = new Simulation(1);
    private final Platform platform = simulation.machine("n1").boot();
    private final Loop loop = platform.mainLoop();
    private final Hosting node = new Hosting(
            new Links(platform, null, null, null, null, null, null),
            null,
            null,
            new OperatorHeap(platform),
            new Guards(platform),
            new Lacks(),
            null);
    private final OperatorHost<Sum> host =
            new OperatorHost<>(node, loop, loop, new Job(7, "the sums", HashRange.ALL, 0), "sums", new Around());

    /** By part and by the slide that they follow. */
    private final Map<String, CompletableFuture<Span>> reads = new TreeMap<>();

    private final List<String> output = new ArrayList<>();
    private final List<Long> starts = new ArrayList<>();
    private long closed = 100;
    private long bytes;
    private boolean broken;
    private int stops;

    @BeforeEach
    void start() {
        update();
    }

    @Test
    void aSlideWaitsForEveryPartAndASplitPartGivesNonePastItsFence() {
        answer(0, 0, 5);
        assertThat(output).isEmpty();
        answer(1, 0, 2);
        assertThat(reads).containsOnlyKeys("1/2");
        answer(1, 2, 5);
        answer(2, FENCE, 5);

        assertThat(output).containsExactly("1=3", "2=3", "3=3", "4=3", "5=3");
        assertThat(reads).containsOnlyKeys("2/5");
    }

    @Test
    void itRunsNoFurtherThanItsPartitionHasClosed() {
        closed = 1;
        answer(0, 0, 3);
        answer(1, 0, 3);
        assertThat(host.position()).isEqualTo(1);

        closed = 3;
        update();
        assertThat(output).containsExactly("1=3", "2=3", "3=3");
    }

    @Test
    void aFailedReadIsRepeatedUntilTheOperatorIsDropped() {
        reads.remove("0/0").completeExceptionally(SuretyException.unavailable("down"));
        simulation.runFor(1_000);
        assertThat(reads).containsOnlyKeys("0/0", "1/0");

        loop.execute(() -> host.restartAt(FENCE));
        update();
        reads.remove("0/0").completeExceptionally(SuretyException.unavailable("down"));
        answer(1, 0, 3);
        assertThat(reads).containsOnlyKeys("2/3");
        assertThat(output).isEmpty();
    }

    @Test
    void anOperatorThatThrowsIsDroppedAndAnotherGoesOnLater() {
        simulation.machine("n1").expectDefects();
        answer(0, 0, 3);
        answer(1, 0, 3);
        broken = true;
        answer(2, FENCE, 4);
        broken = false;
        update();
        assertThat(stops).isOne();
        assertThat(node.guards().causes().get(7L)).contains("internal error in the sums");
        assertThatThrownBy(() -> host.ask(Sum::position)).hasMessageContaining("internal error in the sums");

        simulation.runFor(30_000);
        update();
        answer(2, FENCE, 4);
        assertThat(starts).containsExactly(0L, FENCE);
        assertThat(output).hasSize(4);
        simulation.requireNoHalt();
    }

    @Test
    void anOperatorThatOutgrowsTheHeapIsDroppedAndSaysWhy() {
        bytes = 2 * platform.heapBytes();
        update();

        assertThat(stops).isOne();
        assertThat(host.running()).isEmpty();
        assertThat(host.shortage()).startsWith("the sums need more heap");
        assertThatThrownBy(() -> host.ask(Sum::position)).hasMessageContaining("need more heap");
    }

    private void update() {
        loop.execute(() -> {
            host.update("the sums", 0);
            host.wake();
        });
        simulation.runFor(100);
    }

    /** Each slide of a part has its number, plus one. */
    private void answer(int part, long after, long through) {
        reads.remove(part + "/" + after)
                .complete(new Span(
                        after,
                        through,
                        LongStream.rangeClosed(after + 1, through)
                                .mapToObj(slide -> new Span.Item(slide, new byte[] {(byte) (part + 1)}))
                                .toList()));
        simulation.runFor(1_000);
    }

    private final class Sum implements Operator {
        private long position;

        Sum(long position) {
            this.position = position;
        }

        @Override
        public boolean advance(Inputs in, Output out) {
            if (broken) {
                throw new IllegalStateException("a defect");
            }
            Delivery next = in.past(0, position);
            if (next != null) {
                next.bySlide()
                        .forEach((slide, values) -> output.add(slide + "="
                                + values.stream().mapToInt(value -> value[0]).sum()));
                position = next.through();
            }
            return next != null;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public long heapBytes() {
            return bytes;
        }

        @Override
        public void stop() {
            stops++;
        }
    }

    private final class Around implements Site<Sum>, PulledInlet.Supply {
        @Override
        public Sum start(Start start) {
            starts.add(start.position());
            return new Sum(start.position());
        }

        @Override
        public long closedThrough() {
            return closed;
        }

        @Override
        public Inlet open(int edge, Start start, Runnable onInput) {
            return new PulledInlet(loop, this, onInput);
        }

        @Override
        public PulledInlet.Stretch past(long slide) {
            return slide < FENCE
                    ? new PulledInlet.Stretch(FENCE, List.of(0, 1))
                    : new PulledInlet.Stretch(Long.MAX_VALUE, List.of(2));
        }

        @Override
        public CompletableFuture<Span> read(int part, long after) {
            CompletableFuture<Span> read = new CompletableFuture<>();
            assertThat(reads.put(part + "/" + after, read)).isNull();
            return read;
        }

        @Override
        public Mark mark() {
            return null;
        }
    }
}
