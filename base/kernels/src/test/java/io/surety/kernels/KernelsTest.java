package io.surety.kernels;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.surety.kernels.Drills.Drill;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class KernelsTest {
    private static final int[] COUNTS = {1, 3, 7, 8, 9, 63, 64, 65, 200, 1024};

    static List<Kernels> twins() {
        return List.of(Kernels.SCALAR, WarmUp.load());
    }

    @ParameterizedTest
    @MethodSource("twins")
    void packedValuesOfEveryWidthComeBack(Kernels kernels) {
        Random random = new Random(1);
        for (int width : IntStream.rangeClosed(0, 64).filter(Kernels::isWidth).toArray()) {
            for (int count : COUNTS) {
                long base = random.nextLong();
                long[] values = random.longs(count)
                        .map(bits -> base + (bits & Kernels.maskOf(width)))
                        .toArray();
                int end = 3 + Kernels.packedBytes(count, width);
                byte[] roomy = new byte[end + Kernels.SPARE_BYTES];
                Kernels.pack(values, 0, count, base, width, roomy, 3);

                byte[] bytes = Arrays.copyOf(roomy, end);
                long[] unpacked = new long[count];
                kernels.unpack(bytes, 3, base, width, unpacked, 0, count);
                assertThat(unpacked).as("%d of %d bits", count, width).isEqualTo(values);
                assertThat(base + Kernels.packedAt(bytes, 3, width, count - 1)).isEqualTo(values[count - 1]);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("twins")
    void aCommonValueIsTakenOutAndPutBack(Kernels kernels) {
        for (int count : COUNTS) {
            long[] values = new Random(count).longs(count, 6, 9).toArray();
            long[] others = Arrays.stream(values).filter(value -> value != 7).toArray();
            long[] marks = new long[16];
            long[] kept = new long[others.length + Kernels.SPARE_LONGS];
            assertThat(kernels.markOthers(values, count, 7, marks)).isEqualTo(others.length);
            assertThat(Arrays.copyOf(kept, kernels.compress(values, count, marks, kept)))
                    .isEqualTo(others);

            long[] expanded = new long[count];
            kernels.expand(kept, marks, 7, expanded, count);
            assertThat(expanded).isEqualTo(values);
        }
    }

    @ParameterizedTest
    @MethodSource("twins")
    void extremesAreOfTheRangeAlone(Kernels kernels) {
        for (int count : COUNTS) {
            long[] values = new Random(count).longs(count + 2).toArray();
            values[0] = Long.MIN_VALUE;
            values[count + 1] = Long.MAX_VALUE;
            long[] extremes = new long[2];
            kernels.extremes(values, 1, count + 1, extremes);
            var expected = Arrays.stream(values, 1, count + 1).summaryStatistics();
            assertThat(extremes).containsExactly(expected.getMin(), expected.getMax());
        }
    }

    @Test
    void everyVectorKernelHasADrillAndEveryDrillAVectorKernel() {
        var _ = WarmUp.load();
        assertThat(Stream.of(VectorKernels.class, VectorIntKernels.class)
                        .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
                        .filter(method -> Modifier.isPublic(method.getModifiers()))
                        .map(Method::getName))
                .containsExactlyInAnyOrderElementsOf(
                        new Drills(0, 1).all().stream().map(Drill::name).toList());
    }

    /** In a JVM of its own, since one chooses its instructions as it starts. It takes the best that it has up to these. */
    @ParameterizedTest
    @ValueSource(strings = {"-XX:UseAVX=2", "-XX:UseAVX=3"})
    @EnabledOnOs(architectures = {"amd64", "x86_64"})
    void theWarmUpEndsAndTheCompiledKernelsAgreeWithTheirTwins(String instructions) throws Exception {
        assumeTrue(WarmUp.load() instanceof VectorKernels);
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(instructions, "-cp", System.getProperty("java.class.path"), Compare.class.getName()));
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(jvm.waitFor()).as(output).isZero();
    }

    static final class Compare {
        private Compare() {}

        static void main() {
            WarmUp.run();
            assertThat(Kernels.best()).isInstanceOf(VectorKernels.class);
            List<Drill> plain = new Drills(1, 1100).all();
            List<Drill> vector = new Drills(1, 1100).all();
            for (int drill = 0; drill < plain.size(); drill++) {
                for (int call = 0; call < 5000; call++) {
                    assertThat(vector.get(drill).digest().applyAsLong(Kernels.best()))
                            .as("call %d of %s", call, plain.get(drill).name())
                            .isEqualTo(plain.get(drill).digest().applyAsLong(Kernels.SCALAR));
                }
            }
        }
    }
}
