package io.surety.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SessionNamesTest {
    @Test
    @ExpectedToFail(value = "a session is named by its token too", withExceptions = AssertionError.class)
    void aDeviceFindsItsSessionWithANewToken() {
        assertThat(new Devices.Name("meter", "new").digest()).isEqualTo(new Devices.Name("meter", "old").digest());
    }
}
