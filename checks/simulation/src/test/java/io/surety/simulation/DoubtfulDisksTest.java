package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cases in which the disks that are left cannot show whether they are the latest. */
class DoubtfulDisksTest extends Restoring {
    @BeforeEach
    void form() {
        start(1, 3);
    }

    @Test
    @ExpectedToFail(value = "its disk may be an old copy", withExceptions = AssertionError.class)
    void aNodeThatCrashesBesideADeadOneServesAgain() {
        stop(0, 2);
        cluster.restart(0);
        cluster.simulation().runFor(20_000);

        assertThat(allReasons()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "the third may lack what the two have forgotten", withExceptions = AssertionError.class)
    void twoOldDisksAreRefilledFromTheThird() {
        var old = backUp();
        restartAll(_ -> {});
        cluster.awaitServing();
        send(0, 5, 1);
        restartOn(old, 0, 1);
        cluster.simulation().runFor(20_000);

        assertThat(allReasons()).isEmpty();
    }
}
