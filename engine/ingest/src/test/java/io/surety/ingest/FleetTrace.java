package io.surety.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** What a made-up fleet measures, and when that arrives. Seconds and ticks count from 0, and a second is sent in its own tick unless it lags. */
final class FleetTrace {
    enum Kind {
        STEADY,
        /** Three keys in four skip up to a tenth of their seconds. */
        REALISTIC,
        ALL_SKIP,
        /** Realistic, but for three keys in ten that report each minute. */
        MIXED,
        MINUTE,
        TEN_SECONDS,
        /** Realistic, and all pause for 8 s in each 30. */
        LULLS,
        CHURN,
        ON_CHANGE,
        /** Four keys share the readings. */
        BUSY_KEYS,
        HOME_CHURN
    }

    /** Of a backlog, which comes at four times the fleet's rate. */
    enum Order {
        OLDEST_FIRST,
        NEWEST_FIRST,
        SHUFFLED,
        BY_KEY,
        A_MINUTE_LATER
    }

    /** @param batch 0 for live readings. A tick's backlog follows in three more. */
    record Row(int tick, int batch, int second, int key, int readings) {}

    final int seconds;
    final int[] homes;
    private final Kind kind;
    private final SplittableRandom random;
    private final int lag;

    /** By key and second. */
    private final int[][] live;

    private final List<Row> backlog = new ArrayList<>();

    FleetTrace(Kind kind, int size, int seconds, long seed) {
        this.kind = kind;
        this.seconds = seconds;
        random = new SplittableRandom(seed);
        lag = Math.max(0, random.nextInt(-1, 3));
        homes = new int[kind == Kind.BUSY_KEYS ? 4 : size];
        live = new int[homes.length][];
        for (int key = 0, home = 0; key < homes.length; home++) {
            boolean shared = kind == Kind.HOME_CHURN;
            int end = key + (shared ? (int) Math.ceil(Math.exp(random.nextGaussian(1.6, 0.65))) : 1);
            IntUnaryOperator atHome = shared ? spells(64, 0.1) : _ -> 1;
            for (; key < Math.min(end, homes.length); key++) {
                IntUnaryOperator own = habit(size);
                homes[key] = home;
                live[key] = IntStream.range(0, seconds)
                        .map(second -> own.applyAsInt(second) * atHome.applyAsInt(second))
                        .toArray();
            }
        }
    }

    /** A share of the fleet keeps its readings of the seconds [from, to) until it is back. Half of it goes a second later. */
    FleetTrace withOutage(double share, int from, int to, Order order) {
        List<Integer> keys =
                new ArrayList<>(IntStream.range(0, homes.length).boxed().toList());
        Collections.shuffle(keys, random);
        boolean thins = kind == Kind.BUSY_KEYS;
        List<Row> kept = new ArrayList<>();
        for (int key : thins ? keys : keys.subList(0, (int) Math.max(1, Math.round(share * keys.size())))) {
            for (int second = from + (thins ? 0 : random.nextInt(2)); second < to; second++) {
                int readings = thins ? heads(live[key][second], share) : live[key][second];
                live[key][second] -= readings;
                if (readings > 0) {
                    kept.add(new Row(0, 0, second, key, readings));
                }
            }
        }
        switch (order) {
            case OLDEST_FIRST -> kept.sort(Comparator.comparingInt(Row::second));
            case NEWEST_FIRST -> kept.sort(Comparator.comparingInt(Row::second).reversed());
            case BY_KEY -> kept.sort(Comparator.comparingInt(Row::key));
            case SHUFFLED, A_MINUTE_LATER -> Collections.shuffle(kept, random);
        }
        int back = to + lag + (order == Order.A_MINUTE_LATER ? 60 : 0);
        for (int index = 0; index < kept.size(); index++) {
            int thirds = (int) (3 * Math.max(1, (to - from) / 4.0) * index / kept.size());
            Row row = kept.get(index);
            backlog.add(new Row(back + thirds / 3, 1 + thirds % 3, row.second, row.key, row.readings));
        }
        return this;
    }

    /** Moves a key to a home, and has it report in each of the seconds [from, to), and in no other. */
    void makeSteady(int key, int home, int from, int to) {
        homes[key] = home;
        Arrays.setAll(live[key], second -> second >= from && second < to ? 1 : 0);
    }

    /** One key keeps its readings of the seconds [from, to), and then sends them at once. */
    void delay(int key, int from, int to) {
        for (int second = from; second < to; second++) {
            backlog.add(new Row(to + lag, 1, second, key, live[key][second]));
            live[key][second] = 0;
        }
    }

    /** The last keys stay off until some others stop at a second, and then take their places. */
    FleetTrace withReplacements(int count, int at, int laterBy) {
        for (int key = 0; key < count; key++) {
            Arrays.fill(live[key], at, seconds, 0);
            Arrays.fill(live[live.length - 1 - key], 0, at + laterBy, 0);
        }
        return this;
    }

    int backlogReadings() {
        return backlog.stream().mapToInt(Row::readings).sum();
    }

    /** In the order of arrival. */
    List<Row> rows() {
        List<Row> rows = new ArrayList<>();
        for (int second = 0; second < seconds; second++) {
            for (int key = 0; key < live.length; key++) {
                if (live[key][second] > 0) {
                    rows.add(new Row(second + lag, 0, second, key, live[key][second]));
                }
            }
        }
        rows.addAll(backlog);
        rows.sort(Comparator.comparingInt(Row::tick).thenComparingInt(Row::batch));
        return rows;
    }

    /** In ticks. */
    int lag() {
        return lag;
    }

    private IntUnaryOperator habit(int size) {
        return switch (kind) {
            case STEADY -> _ -> 1;
            case REALISTIC -> plug();
            case ALL_SKIP -> byChance(random.nextDouble(0.8, 0.95));
            case MIXED -> random.nextDouble() < 0.3 ? every(60, 2) : plug();
            case MINUTE -> every(60, 2);
            case TEN_SECONDS -> every(10, 1);
            case LULLS -> {
                IntUnaryOperator plug = plug();
                yield second -> Math.floorMod(second - 1, 30) < 8 ? 0 : plug.applyAsInt(second);
            }
            case CHURN, HOME_CHURN -> spells(16, 0.25);
            case ON_CHANGE -> byChance(1 / random.nextDouble(2, 30));
            case BUSY_KEYS -> _ -> heads(20 * Math.max(1, size / 4), 0.05);
        };
    }

    private IntUnaryOperator plug() {
        return byChance(1 - random.nextInt(4) / 30.0);
    }

    private IntUnaryOperator byChance(double chance) {
        return _ -> heads(1, chance);
    }

    private IntUnaryOperator every(int period, int jitter) {
        int[] readings = new int[seconds + jitter];
        for (int second = random.nextInt(period); second < seconds; second += period) {
            readings[second + random.nextInt(jitter + 1)] = 1;
        }
        return second -> readings[second];
    }

    private IntUnaryOperator spells(int shortest, double away) {
        int length = shortest << random.nextInt(8);
        int offset = random.nextInt(length);
        int[] present = IntStream.range(0, seconds / length + 2)
                .map(_ -> heads(1, 1 - away))
                .toArray();
        return second -> present[(second + offset) / length];
    }

    private int heads(int coins, double chance) {
        int heads = 0;
        for (int coin = 0; coin < coins; coin++) {
            heads += random.nextDouble() < chance ? 1 : 0;
        }
        return heads;
    }
}
