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
import java.util.stream.Stream;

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
            Object home,
            long last,
            long next,
            long newest,
            long shortest,
            long longest,
            boolean rhythm,
            long keptFor,
            int gaps) {
        boolean isProven() {
            return rhythm && gaps >= 4 && hasLasted();
        }

        /** The first second that it lacks since its newest reading. */
        long missed() {
            return newest + longest;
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

    /** By second, how many proven keys fell silent in it, how many of those were replaced, and how many new keys did that. */
    private record Swaps(Map<Long, Long> stopped, Map<Long, Long> replaced, Map<Long, Long> successors) {
        static final Swaps NONE = new Swaps(Map.of(), Map.of(), Map.of());

        /** Nothing tells which keys of a second were replaced, so some of them are by their share. */
        long among(Stream<Habit> some) {
            return tally(some.filter(Habit::isProven).map(Habit::missed)).entrySet().stream()
                    .mapToLong(each -> among(each.getKey(), each.getValue()))
                    .sum();
        }

        long among(long second, long keys) {
            return keys * replaced.getOrDefault(second, 0L) / stopped.getOrDefault(second, 1L);
        }
    }

    private final Map<List<?>, NavigableSet<Long>> secondsByKey = new HashMap<>();
    private final NavigableMap<Long, Long> counts = new TreeMap<>();

    public void add(List<?> key, long second, long readings) {
        secondsByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(second);
        counts.merge(second, readings, Long::sum);
    }

    public boolean isShort(Question asked) {
        return isShort(asked, false) && isShort(asked, true);
    }

    /** Without {@code replacing}, new keys take no others' places. */
    public boolean isShort(Question asked, boolean replacing) {
        List<Habit> habits = new ArrayList<>();
        long repeats = 0;
        for (Map.Entry<List<?>, NavigableSet<Long>> key : secondsByKey.entrySet()) {
            List<Long> earlier = List.copyOf(key.getValue().headSet(asked.second));
            if (!earlier.isEmpty()) {
                Long next = key.getValue().ceiling(asked.second);
                habits.add(habitOf(
                        key.getKey().getFirst(),
                        earlier,
                        next == null ? Long.MAX_VALUE : next,
                        key.getValue().last()));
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
        Swaps swaps = replacing ? swaps(asked, habits) : Swaps.NONE;
        long count = count(asked.second) + readingsOfReplaced(asked, habits, swaps);
        return (repeats >= (recent.size() < 20 ? 20 : 6) && lacksKeys(asked, count, recent, habits, swaps))
                || (countsTell && (lacksReadings(asked, count, recent) || isSilent(asked, count, recent, habits)));
    }

    private Swaps swaps(Question asked, List<Habit> habits) {
        long newest = Math.clamp(asked.present - 1, asked.second, asked.second + 10);
        NavigableMap<Long, Long> stopped = tally(habits.stream()
                .filter(habit -> habit.isProven() && habit.missed() >= asked.second - 930 && habit.missed() <= newest)
                .map(Habit::missed));
        List<Long> unused = new ArrayList<>(secondsByKey.values().stream()
                .map(NavigableSet::first)
                .filter(first -> first <= asked.second + 10)
                .sorted()
                .toList());
        Map<Long, Long> replaced = new HashMap<>();
        List<Long> successors = new ArrayList<>();
        stopped.forEach((second, keys) -> {
            List<Long> near = between(unused, second - 5, second + 5);
            if (5L * (near.size() - between(unused, second - 15, second - 5).size()) >= 4 * keys) {
                List<Long> taken = near.stream().limit(keys).toList();
                taken.forEach(unused::remove);
                successors.addAll(taken);
                replaced.put(second, (long) taken.size());
            }
        });
        double mostSpare = (1 - asked.below) * (double) present(asked, habits);
        replaced.keySet()
                .removeIf(second -> between(unused, second - 5, second + 5).size() > mostSpare);
        return new Swaps(stopped, replaced, tally(successors.stream()));
    }

    private long readingsOfReplaced(Question asked, List<Habit> habits, Swaps swaps) {
        double perKey = Math.max(1, (double) count(asked.second) / (double) Math.max(1, reported(asked)));
        long last = asked.second + (count(asked.second) > reported(asked) ? 1 : 0);
        long keys = swaps.among(habits.stream()
                .filter(habit -> (asked.since <= habit.missed() && habit.missed() <= last)
                        || (habit.owes(asked) && habit.next == Long.MAX_VALUE)));
        return Math.round(perKey * (double) keys);
    }

    private static List<Long> between(List<Long> seconds, long first, long end) {
        return seconds.stream()
                .filter(second -> first <= second && second < end)
                .toList();
    }

    private static NavigableMap<Long, Long> tally(Stream<Long> seconds) {
        return seconds.collect(Collectors.groupingBy(second -> second, TreeMap::new, Collectors.counting()));
    }

    private long reported(Question asked) {
        return secondsByKey.values().stream()
                .filter(seconds -> seconds.contains(asked.second))
                .count();
    }

    private static long present(Question asked, List<Habit> habits) {
        return habits.stream()
                .filter(habit -> asked.since - habit.last <= habit.longest)
                .count();
    }

    /** Cuts a key's gaps into runs of like ones, and goes by the last run. */
    private static Habit habitOf(Object home, List<Long> seconds, long next, long newest) {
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
                newest,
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

    private boolean lacksKeys(Question asked, long count, List<Long> recent, List<Habit> habits, Swaps swaps) {
        List<Habit> owing = habits.stream().filter(habit -> habit.owes(asked)).toList();
        double least = recent.stream().mapToDouble(Long::doubleValue).min().orElse(0);
        double mean = recent.stream().mapToLong(Long::longValue).average().orElse(0);
        double chance = Math.max(Math.sqrt(least), mean - least) * Math.sqrt(60.0 / recent.size());
        boolean thin = least > 0 && count < Math.max(1, least - chance);
        long reported = reported(asked);
        long replaced = swaps.among(owing.stream().filter(habit -> habit.next == Long.MAX_VALUE));
        long stillOwing = owing.size() - replaced;
        double ofFleet = share(present(asked, habits), lost(asked, habits, swaps));
        if (!thin && !keepsRhythm(asked, habits)) {
            List<Habit> sure = owing.stream().filter(Habit::isSure).toList();
            long left = habits.stream()
                    .filter(habit -> habit.isSure() && habit.hasLeft(asked))
                    .count();
            long proven = Math.max(0, sure.size() - replaced - (left >= 2 ? mostOfOneHome(sure) : 0));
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
            return stillOwing > 0;
        }
        long left = habits.stream().filter(habit -> habit.hasLeft(asked)).count();
        boolean loneSkipper = stillOwing == 1 && owing.stream().allMatch(Habit::skips);
        long leftOut = loneSkipper || left >= 2 ? mostOfOneHome(owing) : 0;
        return share(reported, Math.max(0, stillOwing - leftOut)) * ofFleet < asked.below;
    }

    private static double share(long here, long missing) {
        return missing == 0 ? 1 : (double) here / (double) (here + missing);
    }

    private static long mostOfOneHome(List<Habit> habits) {
        return habits.stream().collect(Collectors.groupingBy(Habit::home, Collectors.counting())).values().stream()
                .reduce(0L, Math::max);
    }

    /** How far the fleet is under its largest size of the last 15 minutes, less one key for each second since in which keys came or went. */
    private long lost(Question asked, List<Habit> habits, Swaps swaps) {
        if (asked.writtenOff >= asked.since || habits.stream().noneMatch(habit -> habit.isInArrears(asked))) {
            return 0;
        }
        NavigableMap<Long, Long> changes = new TreeMap<>();
        secondsByKey.forEach((key, all) -> {
            List<Long> seconds = List.copyOf(all.headSet(asked.second));
            seconds.stream().limit(1).forEach(first -> changes.merge(first, 1L, Long::sum));
            for (int index = 2; index < seconds.size(); index++) {
                if (seconds.get(index) - seconds.get(index - 1) > 5) {
                    Habit then = habitOf(key, seconds.subList(0, index), seconds.get(index), seconds.getLast());
                    if (then.next - then.last > then.tolerated()) {
                        changes.merge(then.last + then.longest, -1L, Long::sum);
                        changes.merge(then.next, 1L, Long::sum);
                    }
                }
            }
        });
        NavigableMap<Long, Long> stops = tally(
                habits.stream().filter(habit -> habit.isInArrears(asked)).map(habit -> habit.last + habit.longest));
        stops.replaceAll((second, keys) -> keys - swaps.among(second, keys));
        stops.values().removeIf(keys -> keys == 0);
        changes.replaceAll(
                (second, change) -> change - Math.clamp(change, 0, swaps.successors.getOrDefault(second, 0L)));
        changes.replaceAll((_, change) -> change > 0 ? change + 1 : change);
        stops.forEach((stop, keys) -> changes.merge(stop, -keys, Long::sum));
        long first = Math.max(asked.writtenOff + 1, asked.since - 900);
        long larger = 0;
        long most = 0;
        long largestAt = Long.MAX_VALUE;
        for (var change : changes.tailMap(first, true).descendingMap().entrySet()) {
            larger -= change.getValue();
            largestAt = larger > most ? change.getKey() : largestAt;
            most = Math.max(most, larger);
        }
        return Math.max(0, most - stops.tailMap(largestAt).size());
    }

    private static boolean lacksReadings(Question asked, long count, List<Long> recent) {
        List<Long> filled = recent.stream().filter(each -> each > 0).toList();
        return fallsShortOf(asked, count, recent)
                || (count > 0 && 5 * filled.size() >= 3 * recent.size() && fallsShortOf(asked, count, filled));
    }

    private static boolean fallsShortOf(Question asked, long count, List<Long> recent) {
        int from = 0;
        for (int index = Math.max(10, recent.size() - 30); index < recent.size(); index++) {
            from = isFarUnder(recent.get(index), recent.subList(from, recent.size()), asked) ? index : from;
        }
        return isFarUnder(count, recent.subList(from, recent.size()), asked);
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

    private boolean isSilent(Question asked, long count, List<Long> recent, List<Habit> habits) {
        String pattern = recent.stream().map(each -> each == 0 ? "." : "x").collect(Collectors.joining());
        int lull = pattern.length() - 1 - pattern.lastIndexOf('x');
        int longest = 0;
        while (pattern.contains(".".repeat(longest + 1) + "x")) {
            longest++;
        }
        List<Long> filled = recent.stream().filter(each -> each > 0).toList();
        if (count >= asked.below * (double) Collections.min(filled)
                || lull > longest
                || (longest > 0 && keepsRhythm(asked, habits))) {
            return false;
        }
        long first = count > 0 ? asked.second + 1 : asked.second - lull;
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
