package io.surety.simulation;

import io.surety.simulation.faults.Fault;
import io.surety.simulation.history.Sighting;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The totals of many scenarios. Any thread may add one. */
public final class Summary {
    private final Map<Fault, Long> faults = new EnumMap<>(Fault.class);
    private final Map<Sighting, Long> sightings = new EnumMap<>(Sighting.class);
    private final List<Scenario.Outcome> failed = new ArrayList<>();
    private long passed;
    private long simulatedMs;

    public synchronized void add(Scenario.Outcome outcome) {
        outcome.faults().forEach((fault, count) -> faults.merge(fault, count, Long::sum));
        outcome.sightings().forEach((sighting, count) -> sightings.merge(sighting, count, Long::sum));
        simulatedMs += outcome.simulatedMs();
        if (outcome.failure() == null) {
            passed++;
        } else {
            failed.add(outcome);
        }
    }

    public synchronized List<Scenario.Outcome> failed() {
        return List.copyOf(failed);
    }

    public synchronized Set<Fault> faults() {
        return Set.copyOf(faults.keySet());
    }

    public synchronized Set<Sighting> sightings() {
        return Set.copyOf(sightings.keySet());
    }

    @Override
    public synchronized String toString() {
        Map<String, Long> byCheck = failed.stream()
                .collect(Collectors.groupingBy(
                        outcome -> Objects.requireNonNull(outcome.failure()).check(),
                        TreeMap::new,
                        Collectors.counting()));
        return "simulated: %d s\nfaults: %s\nseen: %s\nfailures by check: %s\n%d passed, %d failed"
                .formatted(simulatedMs / 1000, faults, sightings, byCheck, passed, failed.size());
    }
}
