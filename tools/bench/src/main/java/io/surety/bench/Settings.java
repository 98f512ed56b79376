package io.surety.bench;

import io.surety.bench.mqtt.Payload;
import io.surety.client.Results;
import io.surety.workload.Delivery;
import io.surety.workload.Profile;

/**
 * One benchmark run, apart from the cluster that it runs on.
 *
 * @param fillSeconds of event time that are replayed before the timing
 * @param seconds of event time that are timed; a run with faults also lasts until they are done
 * @param batchPlugs the plugs whose readings are handed to the client together
 * @param subscribers to each task
 * @param connections how many nodes each subscriber listens to at once; 0 leaves that to the client
 * @param checkedHomes at least this many homes have their rows checked
 * @param textKeys whether the keys are VARCHAR, and are sent as their digits
 */
public record Settings(
        Scenario scenario,
        long seed,
        Profile profile,
        int homes,
        int plugs,
        int windowSeconds,
        int fillSeconds,
        int seconds,
        int faults,
        Protocol protocol,
        int batchPlugs,
        Results.RowMode rows,
        int subscribers,
        int connections,
        int checkedHomes,
        boolean textKeys) {
    /** How readings are sent. */
    public enum Protocol {
        NATIVE,
        /** The Java client too, with a handle for each plug. */
        HANDLES,
        HTTP,
        MQTT,
        MQTT_JSON;

        public boolean isMqtt() {
            return this == MQTT || this == MQTT_JSON;
        }

        Payload payload() {
            return this == MQTT_JSON ? Payload.JSON : Payload.CSV;
        }
    }

    private static final int REPLAY_READINGS_IN_FLIGHT = 1_000_000;

    public Settings {
        textKeys |= profile == Profile.TEXT_KEYS;
        require(homes >= 1 && plugs >= homes, "there must be a home, and at least as many plugs as homes");
        require(windowSeconds >= 1, "the window must be at least one second");
        require(fillSeconds >= 0, "the fill cannot be negative");
        require(seconds >= 0 && faults >= 0 && (seconds > 0 || faults > 0), "there must be seconds or faults to time");
        require(!protocol.isMqtt() || scenario.live(), scenario + " is not live, so it cannot use mqtt");
        require(protocol.isMqtt() || scenario != Scenario.RECONNECT, scenario + " needs mqtt");
        require(
                faults == 0 || (scenario.live() && scenario != Scenario.RAMP && scenario != Scenario.RESIZE),
                scenario + " takes no faults");
        require(
                batchPlugs >= 1 && subscribers >= 1 && connections >= 0 && checkedHomes >= 1,
                "the batch, subscribers and checked homes must each be at least 1, and connections not negative");
        require(rows != Results.RowMode.NONE, "rows must be all or changes, or they could not be checked");
    }

    Voltline voltline() {
        // Each step of the clock is a round trip, so a small fleet replays faster if it may run further ahead.
        int aheadSeconds = scenario == Scenario.REPLAY ? Math.clamp(REPLAY_READINGS_IN_FLIGHT / plugs, 10, 300) : 10;
        Voltline job = new Voltline(
                plugs,
                windowSeconds,
                scenario == Scenario.BURST ? 60 : 5,
                aheadSeconds,
                scenario == Scenario.SKEW_FIXED);
        return scenario == Scenario.SILENCE ? job.forSilence(seconds, fillSeconds) : job;
    }

    Delivery delivery() {
        return scenario == Scenario.BURST ? Delivery.OUTAGE : profile.delivery();
    }

    /** A home's own connection, and a silence of some homes, need parcels that hold whole homes. */
    boolean sendsByHome() {
        return protocol.isMqtt() || scenario == Scenario.SILENCE;
    }

    int homeStep() {
        return Math.max(1, homes / checkedHomes);
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
