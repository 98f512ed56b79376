package io.surety.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SingleMachine;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TwinFileTest {
    @Test
    void powerLossLeavesTheLastContentThatWasForcedOrTheNext() {
        SingleMachine machine = new SingleMachine(1);
        Random random = new Random(1);
        byte[] durable = content(random);
        machine.await(CheckedFile.write(machine.disk(), "counts", 1, durable));
        byte[] torn = durable;
        for (int round = 0; round < 300; round++) {
            TwinFile file = new TwinFile(machine.disk(), "counts", 2);
            byte[] found = file.read(1).content();
            assertThat(Arrays.equals(found, durable) || Arrays.equals(found, torn))
                    .as("round %d", round)
                    .isTrue();
            durable = found;
            for (int left = random.nextInt(3); left > 0; left--) {
                durable = content(random);
                machine.await(file.write(durable));
            }
            torn = content(random);
            var _ = file.write(torn);
            machine.powerCycle();
        }
    }

    @Test
    void soItDoesAfterAKillThatLeftAWriteUnforced() {
        for (int seed = 0; seed < 100; seed++) {
            SingleMachine machine = new SingleMachine(seed);
            Random random = new Random(seed);
            TwinFile file = new TwinFile(machine.disk(), "counts", 2);
            machine.await(file.write(content(random)));
            var _ = file.write(content(random));
            machine.restart();

            file = new TwinFile(machine.disk(), "counts", 2);
            assertThat(file.read(1)).isNotNull();
            var _ = file.write(content(random));
            machine.runFor(random.nextInt(5));
            machine.powerCycle();

            assertThat(new TwinFile(machine.disk(), "counts", 2).read(1))
                    .as("seed %d", seed)
                    .isNotNull();
        }
    }

    private static byte[] content(Random random) {
        byte[] bytes = new byte[1 + random.nextInt(2_000)];
        random.nextBytes(bytes);
        return bytes;
    }
}
