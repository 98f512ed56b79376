package io.surety.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScheduleTest {
    private static final Trace TRACE = Trace.of(new TraceSpec(3, Profile.MOVING, 100, 995, 1_000));

    @ParameterizedTest
    @EnumSource
    void everyReadingIsFirstSentOnceAndNeverEarly(Delivery delivery) {
        List<Parcel> parcels = parcels(delivery);
        assertThat(parcels).isSortedAccordingTo(Comparator.comparingLong(Parcel::dueMs));
        int[][] sends = new int[120][TRACE.plugCount()];
        for (Parcel parcel : parcels) {
            assertThat(parcel.dueMs()).isGreaterThanOrEqualTo(parcel.second() * 1000);
            for (int plug = parcel.fromPlug(); plug < parcel.toPlug() && !parcel.resend(); plug++) {
                sends[(int) parcel.second() - 1_000][plug]++;
            }
        }
        for (int[] second : sends) {
            assertThat(second).containsOnly(1);
        }
    }

    @Test
    void anOutageIsSilentAndThenDrainsOldestFirstAtFiveTimesTheRate() {
        List<Parcel> parcels = parcels(Delivery.OUTAGE);
        assertThat(parcels).isSortedAccordingTo(Comparator.comparingLong(Parcel::second));
        assertThat(parcels).noneMatch(parcel -> parcel.dueMs() >= 1_010_000 && parcel.dueMs() < 1_058_000);
        assertThat(parcels).filteredOn(parcel -> parcel.dueMs() / 1000 == 1_060).hasSize(500);
        assertThat(parcels).filteredOn(parcel -> parcel.dueMs() / 1000 == 1_071).hasSize(100);
    }

    @Test
    void aMessyFleetResendsAndIsSometimesTooLate() {
        assertThat(parcels(Delivery.MESSY))
                .anyMatch(Parcel::resend)
                .anyMatch(parcel -> !parcel.resend() && parcel.dueMs() > (parcel.second() + 6) * 1000);
    }

    private static List<Parcel> parcels(Delivery delivery) {
        List<Parcel> parcels = new ArrayList<>();
        new Schedule(TRACE, delivery, 10, 1_000, 1_120).forEachRemaining(parcels::add);
        return parcels;
    }
}
