package io.surety.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
    @TempDir
    Path group;

    @Test
    void whatIsSpareIsWhatIsLeftOfTheLimit() throws IOException {
        Files.writeString(group.resolve("cpu.max"), "150000 100000\n");
        CpuQuota quota = new CpuQuota(group, 1_000);

        assertThat(quota.spareCores(500, 2_000)).isEqualTo(1);
        assertThat(quota.spareCores(2_100, 3_000)).isZero();
    }

    @Test
    void theFirstVersionOfControlGroupsHasTwoFiles() throws IOException {
        Files.writeString(Files.createDirectory(group.resolve("cpu")).resolve("cpu.cfs_period_us"), "100000\n");
        Files.writeString(group.resolve("cpu/cpu.cfs_quota_us"), "200000\n");
        assertThat(new CpuQuota(group, 0).spareCores(500, 1_000)).isEqualTo(1.5);

        Files.writeString(group.resolve("cpu/cpu.cfs_quota_us"), "-1\n");
        assertThat(new CpuQuota(group, 0).spareCores(500, 1_000)).isInfinite();
    }

    @Test
    void withNoLimitTheHostDecides() throws IOException {
        assertThat(new CpuQuota(group, 0).spareCores(500, 1_000)).isInfinite();

        Files.writeString(group.resolve("cpu.max"), "max 100000\n");
        assertThat(new CpuQuota(group, 0).spareCores(500, 1_000)).isInfinite();
    }
}
