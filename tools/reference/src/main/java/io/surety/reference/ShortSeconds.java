package io.surety.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The manual's rule for a short second, worked out afresh each time from all the saved readings. */
public final class ShortSeconds {
    /**
     * Whether a second is short.
     *
     * @param since the fleet is taken as it was before this second
     * @param writtenOff keys that stopped in the seconds up to this one have left
     * @param present the newest second whose readings should have begun to come
     * @param longHold whether the second is in a hold that has lasted
     */
    public record Question(long second, long since, long writtenOff, long present, double below, boolean longHold) {}

    private record Habit(
            Object home, long last, long next, long shortest, long longest, boolean rhythm, long keptFor, int gaps) {
        boolean isProven() {
            return rhythm && gaps >= 4 && hasLasted();
        }

        boolean hasLasted() {
            return keptFor >= Math.min(60, 15 * longest);
        }

        boolean isInArrears(Question asked) {
            return isProven()
                    && last + longest < asked.since
                    && next - last > tolerated()
                    && next >= asked.second + longest;
        }

        long tolerated() {
            return Math.max(5, longest * 3 / 2);
        }

        boolean skips() {
            return longest >= 2 * shortest;
        }

        boolean isSure() {
            return isProven() && longest <= 3 * shortest;
        }

        boolean hasLeft(Question asked) {
            return rhythm && asked.since - last > tolerated() && asked.since - last < 300;
        }

        boolean owes(Question asked) {
            boolean lapsed = next == Long.MAX_VALUE ? asked.present - last >= longest : next - last > tolerated();
            return rhythm
                    && lapsed
                    && next > asked.second
                    && asked.second - last >= shortest
                    && asked.since - last <= longest;
        }
    }

    private final Map<List<?>, NavigableSet<Long>> secondsByKey = new HashMap<>();
    private final NavigableMap<Long, Long> counts = new TreeMap<>();

    public void add(List<?> key, long second, long readings) {
        secondsByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(second);
        counts.merge(second, readings, Long::sum);
    }

    public boolean isShort(Question asked) {
        List<Habit> habits = new ArrayList<>();
        long repeats = 0;
        for (Map.Entry<List<?>, NavigableSet<Long>> key : secondsByKey.entrySet()) {
            List<Long> earlier = List.copyOf(key.getValue().headSet(asked.second));
            if (!earlier.isEmpty()) {
                Long next = key.getValue().ceiling(asked.second);
                habits.add(habitOf(key.getKey().getFirst(), earlier, next == null ? Long.MAX_VALUE : next));
                repeats += earlier.size() - 1;
            }
        }
        List<Long> recent = LongStream.range(asked.since - 90, asked.since)
                .mapToObj(this::count)
                .dropWhile(count -> count == 0)
                .skip(1)
                .toList();
        boolean countsTell = recent.size() >= (repeats >= 20 ? 10 : 15)
                && recent.stream().mapToLong(Long::longValue).sum() >= 20;
        return (repeats >= (recent.size() < 20 ? 20 : 6) && lacksKeys(asked, recent, habits))
                || (countsTell && (lacksReadings(asked, recent) || isSilent(asked, recent, habits)));
    }

    /** Cuts a key's gaps into runs of like ones, and goes by the last run. */
    private static Habit habitOf(Object home, List<Long> seconds, long next) {
        NavigableSet<Long> like = new TreeSet<>();
        boolean rhythm = false;
        int lastUnlike = 0;
        int proofFrom = 0;
        for (int index = 1; index < seconds.size(); index++) {
            long gap = seconds.get(index) - seconds.get(index - 1);
            like.add(gap);
            if (like.last() - like.first() > Math.max(5, like.first() / 10)) {
                like.remove(gap);
                rhythm &= lastUnlike == 0 || isProof(seconds.subList(proofFrom, index));
                like = rhythm ? like : new TreeSet<>(List.of(gap));
                proofFrom = rhythm ? index : index - 1;
                lastUnlike = index;
            } else if (lastUnlike == 0) {
                rhythm |= index >= (like.last() - like.first() <= like.first() / 10 ? 2 : 4);
            } else {
                rhythm |= isProof(seconds.subList(proofFrom, index + 1));
            }
        }
        return new Habit(
                home,
                seconds.getLast(),
                next,
                like.isEmpty() ? 0 : like.first(),
                like.isEmpty() ? 0 : like.last(),
                rhythm && proofFrom < seconds.size() - 1,
                seconds.getLast() - seconds.get(proofFrom),
                seconds.size() - 1 - proofFrom);
    }

    private static boolean isProof(List<Long> seconds) {
        return seconds.size() > 4 && seconds.getLast() - seconds.getFirst() >= 60;
    }

    private static boolean keepsRhythm(Question asked, List<Habit> habits) {
        long steady = habits.stream()
                .filter(habit -> habit.rhythm && !habit.hasLeft(asked) && (!habit.skips() || habit.hasLasted()))
                .count();
        return steady > 0
                && 10 * steady
                        >= 9
                                * habits.stream()
                                        .filter(habit -> habit.shortest > 0)
                                        .count();
    }

    private boolean lacksKeys(Question asked, List<Long> recent, List<Habit> habits) {
        List<Habit> owing = habits.stream().filter(habit -> habit.owes(asked)).toList();
        double least = recent.stream().mapToDouble(Long::doubleValue).min().orElse(0);
        double mean = recent.stream().mapToLong(Long::longValue).average().orElse(0);
        double chance = Math.max(Math.sqrt(least), mean - least) * Math.sqrt(60.0 / recent.size());
        boolean thin = least > 0 && count(asked.second) < Math.max(1, least - chance);
        long reported = secondsByKey.values().stream()
                .filter(seconds -> seconds.contains(asked.second))
                .count();
        long present = habits.stream()
                .filter(habit -> asked.since - habit.last <= habit.longest)
                .count();
        double ofFleet = share(present, lost(asked, habits));
        if (!thin && !keepsRhythm(asked, habits)) {
            List<Habit> sure = owing.stream().filter(Habit::isSure).toList();
            long left = habits.stream()
                    .filter(habit -> habit.isSure() && habit.hasLeft(asked))
                    .count();
            long proven = sure.size() - (left >= 2 ? mostOfOneHome(sure) : 0);
            double share = share(reported, proven) * ofFleet;
            long steadyHomes = owing.stream()
                    .filter(habit -> habit.isProven() && !habit.skips())
                    .map(Habit::home)
                    .distinct()
                    .count();
            int deviations = steadyHomes < 5 ? 3 : 0;
            return share + deviations * Math.sqrt((1 - share) / (double) Math.max(1, reported + proven)) < asked.below;
        }
        if (reported == 0) {
            return !owing.isEmpty();
        }
        long left = habits.stream().filter(habit -> habit.hasLeft(asked)).count();
        boolean loneSkipper = owing.size() == 1 && owing.getFirst().skips();
        long leftOut = loneSkipper || left >= 2 ? mostOfOneHome(owing) : 0;
        return share(reported, owing.size() - leftOut) * ofFleet < asked.below;
    }

    private static double share(long here, long missing) {
        return missing == 0 ? 1 : (double) here / (double) (here + missing);
    }

    private static long mostOfOneHome(List<Habit> habits) {
        return habits.stream().collect(Collectors.groupingBy(Habit::home, Collectors.counting())).values().stream()
                .reduce(0L, Math::max);
    }

    /** How far the fleet is under its largest size of the last 15 minutes, less one key for each second since in which keys came or went. */
    private long lost(Question asked, List<Habit> habits) {
        if (asked.writtenOff >= asked.since || habits.stream().noneMatch(habit -> habit.isInArrears(asked))) {
            return 0;
        }
        NavigableMap<Long, Long> changes = new TreeMap<>();
        secondsByKey.forEach((key, all) -> {
            List<Long> seconds = List.copyOf(all.headSet(asked.second));
            seconds.stream().limit(1).forEach(first -> changes.merge(first, 1L, Long::sum));
            for (int index = 2; index < seconds.size(); index++) {
                if (seconds.get(index) - seconds.get(index - 1) > 5) {
                    Habit then = habitOf(key, seconds.subList(0, index), seconds.get(index));
                    if (then.next - then.last > then.tolerated()) {
                        changes.merge(then.last + then.longest, -1L, Long::sum);
                        changes.merge(then.next, 1L, Long::sum);
                    }
                }
            }
        });
        List<Long> stops = habits.stream()
                .filter(habit -> habit.isInArrears(asked))
                .map(habit -> habit.last + habit.longest)
                .toList();
        changes.replaceAll((_, change) -> change > 0 ? change + 1 : change);
        stops.forEach(stop -> changes.merge(stop, -1L, Long::sum));
        long first = Math.max(asked.writtenOff + 1, asked.since - 900);
        long larger = 0;
        long most = 0;
        long largestAt = Long.MAX_VALUE;
        for (var change : changes.tailMap(first, true).descendingMap().entrySet()) {
            larger -= change.getValue();
            largestAt = larger > most ? change.getKey() : largestAt;
            most = Math.max(most, larger);
        }
        return Math.max(0, most - new TreeSet<>(stops).tailSet(largestAt).size());
    }

    private boolean lacksReadings(Question asked, List<Long> recent) {
        List<Long> filled = recent.stream().filter(count -> count > 0).toList();
        return fallsShortOf(asked, recent)
                || (count(asked.second) > 0 && 5 * filled.size() >= 3 * recent.size() && fallsShortOf(asked, filled));
    }

    private boolean fallsShortOf(Question asked, List<Long> recent) {
        int from = 0;
        for (int index = Math.max(10, recent.size() - 30); index < recent.size(); index++) {
            from = isFarUnder(recent.get(index), recent.subList(from, recent.size()), asked) ? index : from;
        }
        return isFarUnder(count(asked.second), recent.subList(from, recent.size()), asked);
    }

    private static boolean isFarUnder(long count, List<Long> recent, Question asked) {
        if (recent.size() < 10) {
            return false;
        }
        double[] usual = recent.stream()
                .limit(Math.max(10, recent.size() - 30))
                .mapToDouble(Long::doubleValue)
                .sorted()
                .toArray();
        double least = usual[0];
        double median = usual[usual.length / 2];
        double chance = least == usual[usual.length - 1] && (least >= 20 || asked.longHold)
                ? 0
                : Math.max(3 * Math.sqrt(median), 120 * (median - least) / usual.length);
        return least > 0 && ((double) count + chance) / least < asked.below;
    }

    private boolean isSilent(Question asked, List<Long> recent, List<Habit> habits) {
        String pattern = recent.stream().map(count -> count == 0 ? "." : "x").collect(Collectors.joining());
        int lull = pattern.length() - 1 - pattern.lastIndexOf('x');
        int longest = 0;
        while (pattern.contains(".".repeat(longest + 1) + "x")) {
            longest++;
        }
        List<Long> filled = recent.stream().filter(count -> count > 0).toList();
        if (count(asked.second) >= asked.below * (double) Collections.min(filled)
                || lull > longest
                || (longest > 0 && keepsRhythm(asked, habits))) {
            return false;
        }
        long first = count(asked.second) > 0 ? asked.second + 1 : asked.second - lull;
        Long end = counts.higherKey(asked.second);
        return end == null
                ? asked.present - first
                        >= (isBusy(pattern) || isBusy(pattern.substring(Math.max(0, pattern.length() - 30)))
                                ? 0
                                : longest)
                : end - first
                        >= (recent.stream().distinct().count() == 1 && asked.present - asked.second <= 5
                                ? 2
                                : 5L * (longest + 1));
    }

    private static boolean isBusy(String pattern) {
        return 5 * pattern.replace(".", "").length() >= 3 * pattern.length();
    }

    private long count(long second) {
        return counts.getOrDefault(second, 0L);
    }
}
